# Where a span ran, and other things that Collectors blur

**The problem.** A span's host was its agent's. Behind a shared Collector, 20 failures on `host-2` were all blamed on `host-0`. A phone's span was taken to share the backend's clock, so a request of 120 ms lasted five minutes.

| Option | Why not |
| --- | --- |
| Refuse another machine's spans, or warn | It loses data, or fixes nothing. |
| Put the machine in `Source::host` | Coordinators match that with the agent's marks, and the proof is about agents. |
| Believe `host.name` only if the roster has it | The machines behind a shared Collector mostly have no agent. |
| A second name in each node of the digest | Digests have no version, and packs know their layout. |
| **The digest's host is the machine** | Chosen. |

A digest uses its host for blame and for clocks, and both want the machine. It compares the host with gaps only for running visits, which no stock SDK reports. So one substitution fixes both bugs with no new format. A machine in the roster even gets its own measured clock.

`host.name` is often a container's. The node's name goes first, and a resource that shows itself to be a container's keeps the agent's host. A pod that says nothing but `host.name` is named as it says. The agent's host would be wrong behind a Collector. I took the pod's name to be never wrong, but the pod then lacks its node's measured clock: a skew of 5 s made a trace of 70 ms last 5,070 ms. Searches match both names, so one by node still works.

## The rest

- **A phone that names no machine.** Browsers and phones seldom set `host.name`. A callee cannot lie outside a call that it answered, so one that does by over a second is moved inside, with whatever shares its clock. This happens on a copy, as the headline is made.
- **Zipkin's shared IDs.** Rewriting IDs at intake would change what users stored, and the two halves reach different agents. The headline, the open calls and the dependencies each take the server span for the child. The page and the command's waterfall already did. The API's list of spans gives the IDs as they were sent.
- **A span that is exported while open.** Its copies have one ID and one start, and the shorter sorted first and became the title. The digest now keeps the longer. The rates had a worse form of it: the last copy passed for a repeat, so its failure was never counted. They now take its outcome, and its duration unless the first copy's interval has closed with one.
- **A batch that is sent again.** The judge remembers which spans have fired which rule. Remembering every stock span at intake would cost each one a hash, and a busy host's memory would not last 70 s. That memory is one agent's, so a coordinator also gives a repeated trigger the first one's time, if its revision adds no span. A second failure whose span was stored a revision before its trigger would be misdated by that.
- **A quick failure behind a slow gateway.** A status code was explained only by a failure in the visit's second half. Dropping that test would blame every handled failure. A 502 or a 504 says that the upstream failed, so it takes the last call at any time. Any other bare code beside a failed call keeps its cause, marked `approximate`.
