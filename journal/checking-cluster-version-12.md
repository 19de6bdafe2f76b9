# Checking cluster version 12

Version 12 ends known losses and wrong answers by five rules, where earlier releases patched case by case: [undecided endings](undecided.md), visits that begin at [the server's boundary](go-overlay.md), [lost entries by their calls' times](what-a-lost-entry-can-show.md),
[time that the store cannot account for](time-that-the-store-cannot-account-for.md) and [reasons that need evidence](reasons-need-evidence.md). Four testers who had not written the code then tried to break it.

| Group | Fixed | Left open |
| --- | --- | --- |
| Lost entries and reasons | 4: calls lost after a brief silence, two wrong `cleared`s, one allowance for all silent hosts | Until the version is raised, an undecided trace is stored as `error` for good. No checker rejects `late` for a host that is long dead. |
| The store | 2: memos were weaker than 0.7.0's before the raise, and one flipped bit made a library ask for 43 GB | [Since tested](handing-over-a-lost-history.md), and found by reading: a handed-over trace's `heeded`, a pair that sets a log aside beside a rolled-back partner, a handover to nodes of 0.7.0, and two hosts that agree with a wrong store clock. |
| Proxies and hosts | 1: a change of rules dropped waiting spans | 11, each with a test. Three are false `complete`s of a host that the store never had. |
| Plug-ins | 3: a leak in Node of 225 MB in 120,000 spans, spans lost behind a Collector, Python's boundary failed healthy WebSockets | Grizzly's early 413, Python's second span, a start before the Collector, rings with no agent. |

So the rules did not end the pattern of [0.7.0](checking-0.7.0.md): most finds came from the fixes. We had also expected the plug-ins to shrink. Go's, Node's and Java's grew.

## Hosts still need numbered stays

[The six fixes](a-gap-ends-on-its-hosts-word.md) each mend one history, and the tester found three more within the hour. The design that ends the kind was not begun: the store numbers each host's stays, and one watcher keeps one cursor for each host.
Only the forgotten eviction is in the model check, and none of the six is a scripted case in the simulator. A fix for the goodbye during an outage (97ba6024) passed the verdict tests, but was not simulated and is not merged.

The simulator's seed 6376 caught one fix breaking another rule. A host whose unpinned claim counts as silence was given the cause `unreachable`, though it had answered. It now has `evicted`, until the next turn settles the claim.

## Tests that one seed decided

Any change to the messages moves the simulator's noisy figures, and two tests took one draw for the truth.

- [A starved tier](bugs/a-starved-tier-never-caught-up.md) misses its 40 minutes on 6 of 22 seeds, before and after. Its test now takes 20 seeds. Nobody but its author has checked that change yet.
- After a loss of power, the share of slow traces with a hold must be under 1.5%. On 0.7.0 it averages 1.77% over 16 seeds, and eight of them fail. One more byte in a message took seed 1 to 2.08%, and later changes took it back under. The test is unchanged, and will fail again.

A search of 6,200 runs no longer showed the late pin beside a slow coordinator. The bug is still there: seed 10034 shows it, and joins that known issue's seeds.

## Other changed tests

The testers accepted the changes to `undecided`, `late` and `unrecorded`, with these reservations:

- The lab lets any fault excuse records that stay `late` for ever. It now excuses only a missing answer of a host that was itself struck, and rejects `late` for a host that had been dead for 2 s at the trigger.
- The test of wrong store clocks injects the hosts' clock, so the coordinator's measurement has no test.
- A rate's point can stay `complete` though three marked outsiders of 6,003 have moved to `unattributed`.
- No test has a client leave a Rust server whose listener is not `Watched`.

Four later changes had no second reader at first: the members that fit in a `tracestate` beside the longer trail, `unrecorded` for a rejected span, the priorities in an older copy of the pool, and the history checker's rule for `cleared`.
A later reading restored four things: the exact priorities and the `undecided` flag of an older copy's visits, a bound on the trail in the `tracestate` test, a check of any `cleared` trace, and the known issue of shared span IDs. It also added a test of the coordinator's reading of the hosts' clocks.
Many of the new tests were never seen to fail on the old code.

## Not measured

Nothing was timed against 0.7.0. The likeliest costs are Node's getter on each span, Go's and Python's boundaries, the wait for a proxy's parent span, and the closing round's extra fingerprints.
