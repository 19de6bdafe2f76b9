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

## A pod that says only its name

| Option | Why not |
| --- | --- |
| Give an unmeasured name its agent's clock | A digest has no room for both names. And when that clock is wrong, it would move the right clocks of every machine behind a Collector. |
| Go by the peer's address | A pod and a Collector's pod both come over the node's bridge. |
| Note the finding in the resource, as an attribute or an unknown field | A span's identity includes its resource, so a copy that an older agent took would be stored twice. |
| **Go by who sent the request** | Chosen. |

An SDK exports to its own machine's agent, and OTLP has it name itself in `User-Agent`. Every build of the Collector sends `name/version (os/arch)`. The finding stays in the pool's table of sources, so it survives a restart, and it changes nothing that is sent or stored but the digest.
A sender that is neither is believed, unless Docker or Kubernetes has generated the name. An SDK that exports to another machine's agent, against the manual, is now taken to run there, as in 0.7.0.

**Still open.** A pod behind a Collector. These two send the same bytes, since the Collector adds nothing unless it is configured to:

| History | The right host |
| --- | --- |
| The pod `shop-0` exports through its own node's Collector. | The agent's |
| A pod or a machine named `shop-0` exports through a shared Collector. | Not the agent's |

The pod's name is true in both, so it stays. Test: `known_issue_a_pod_that_gives_only_its_host_name_to_a_collector_has_its_nodes_name_and_clock`.

## The rest

- **A phone that names no machine.** Browsers and phones seldom set `host.name`. A callee cannot lie outside a call that it answered, so one that does by over a second is moved inside, with whatever shares its clock. This happens on a copy, as the headline is made.
- **Zipkin's shared IDs.** Rewriting IDs at intake would change what users stored, and the two halves reach different agents. The headline, the open calls and the dependencies each take the server span for the child. The page and the command's waterfall already did. The API's list of spans gives the IDs as they were sent.
- **A span that is exported while open.** Its copies have one ID and one start, and the shorter sorted first and became the title. The digest now keeps the longer. The rates had a worse form of it: the last copy passed for a repeat, so its failure was never counted. They now take its outcome, and its duration unless the first copy's interval has closed with one.
- **A batch that is sent again.** The judge remembers which spans have fired which rule. Remembering every stock span at intake would cost each one a hash, and a busy host's memory would not last 70 s. That memory is one agent's, so a coordinator also gives a repeated trigger the first one's time, if its revision adds no span. A second failure whose span was stored a revision before its trigger would be misdated by that.
- **A batch that is sent again after a restart.** That is when exporters repeat, and the judge's and the rates' memories are gone. Saving them would put a hash of every request in the journal, and rebuilding them would decode the whole pool before the first export. The agent instead looks each exported trace up in the pool's index, for as long as the pool has records from before the restart. Another agent cannot know: a first copy and a repeat are the same bytes, and asking the fleet would cost a message for every request. That stays open.
- **nginx's 502 and 504.** Its module records no call, so nothing showed that an upstream existed. The code itself says so, by HTTP's definition, and the cause is now `approximate` for any visit that ends with one. A callee's visit that outlasted the gateway's is the cause. One that ended sooner is not, since it may be a subrequest for a login.
- **A quick failure behind a slow gateway.** A status code was explained only by a failure in the visit's second half. Dropping that test would blame every handled failure. A 502 or a 504 says that the upstream failed, so it takes the last call at any time. Any other bare code beside a failed call keeps its cause, marked `approximate`.
