# Checking the proof in every state

**Problem.** Fresh simulator seeds had found false `complete`s in every pass over version 0.3.0. The new proof had none in
4,800 seeds, but a seed samples one order of events, and the bugs that are left need several rare things in a row. So the
proof crate was put in a small world, and asked for its verdict in every state that the world can reach.

## The model

It is in `crates/proof/tests/model`. It has three hosts and 16 requests: direct calls, retries, a late mirror, redeliveries, stripped
and forged trails, and stock SDKs with and without declared routes. A host can lose its pool, drop a record, evict, forget, vanish, send a piece in
parts or twice, and miss its release. The coordinator has no policy. It takes pieces in any order, and calls the roll and seals at any time.
Only the facts, leads, roll calls, searches and verdicts are the real code, and what a revision stores goes through postcard.

Each verdict must pass five tests:

- If it is complete, every visit that began before its stated time is whole.
- Otherwise each such visit that is not whole has its host named by an open obligation.
- If it is complete, its stated time is later than all its records.
- A request of direct calls whose records are all here is complete with no roll call.
- If no host has lost anything, one more piece and answer from each makes the trace complete, whatever came before.

## What it found

The verdict tests had passed with all four. The same simulator seeds of 1,000 failed before and after the fixes, so none of those seeds had shown one.

| shortest run | wrong verdict | fix |
| --- | --- | --- |
| A host's first visit is collected. It claims a second at the roll call, and revision 1 is sealed. It evicts both and sends an empty piece (8 moves). | Revision 2 owes that host nothing. Its eviction was excused because a piece was stored, and counted only if a new fact extended the search. | Such an eviction is always a doubt. |
| The same, with the entry found only in revision 3 (12 moves). | Finding the entry reopens doubts about old losses, and the host then answers "no". | The search keeps these hosts in a list that no answer clears. |
| A mirror runs on a silent host, and publishes to a stock SDK that the known calls avoid. | The stock host is not listed, though it has a visit. | Routes are one witness, which is applied last and only if nothing else is owed. |
| Revision 1 is sealed while a piece is still to come, beside a stock host that is off the route. | No later revision can be complete. | The same change. It also took the routes out of the search. |

The model stores every revision, but the coordinator skips one that has no news. So the second fix also needed a new entry in that list to count as news.

## Size

The first model let every host answer at any time, and sealed from every state. With two faults and one revision it had 46 million states, and two revisions did not
finish in the time allowed. Bounding late answers, and how often the request moves in the middle of a collection, made each scope affordable. Counting against a bound that was
no limit at all multiplied the states by six, since the counts told equal states apart.

| faults | late answers | moves during a collection | roll calls a revision | revisions | states, over 16 requests | time on one busy core |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | any | any | 2 | 1 | 5,508,809 | 134 s |
| 2 | 1 | 1 | 1 | 1 | 14,530,686 | 148 s |
| 1 | 1 | 1 | 1 | 2 | 13,685,952 | 211 s, 5.2 GB |
| 1 | 0 | 0 | 1 | 3 | 2,653,622 | 123 s |

All four pass; `BACKTRAIL_MODEL_SCOPE=1,1,1,1,2` runs the third. The ordinary tests take five smaller scopes, with 2,143,367 states in 16 s on two cores.
States are told apart by a 64-bit hash, so the chance that the largest request skipped one is below one in a million.

The store's model uses stateright. This one has a search of its own, since many states share one coordinator: each is kept, moved and judged once, and a state
holds only its number. That needs a table which the search changes as it goes. A stateright version was not built.

## The check can fail

Twenty false witnesses are planted, one at a time, and each must give a false verdict. They include an end that counts only what arrived, a proxied reply that says it is
direct, an answer that hides each kind of loss, and a revision that drops its leads.

A wrong guess: that taking an old roll call for a fresh one would give a false `complete`. It gave none in the request that was tried, since the verdict is then true as of the old roll call. It is merely
useless, and the third test above was added to catch it.

## What it leaves out

The model repeats how the coordinator feeds the proof, and does not run that code. It trusts the roster, and takes a pin never to forget its own eviction. It looks back to the
request's true beginning, which the coordinator can only guess. Counted records that an exporter repeats, and fleets of over 64 stock hosts, are left to the other tests.
