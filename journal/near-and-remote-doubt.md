# Near and remote doubt

**Problem.** With a stock service killed behind its balancer, nine traces lacked that whole service. They had the same verdict and gaps as 95 whole ones.
In a large fleet some host is always silent or stock, so `unverified` alone tells on-call nothing.

## What a seal stores

1. One bit, decided at the seal. A ruling adds and lifts gaps without reading the trace, so the bit would go stale. Not built.
2. The services that its calls may reach, with each gap and ruling naming its host's services. It is the smallest, but a host's services are lost with its pool, just when a ruling needs them. Not built.
3. Its *open calls*, each with 16 bits for every host that could hold a receiver, in doubt or not. Chosen. Readers match them with the gaps, so rulings did not change at all.

A seal of an earlier release has no list, which reads as "not checked" and so as `near`.

Search and forwarding must not read a block for each ruling. So an outline has a 63-bit mask of those hosts, and only a ruling whose host is in the mask causes a read. A search row grew from 96 to 104 bytes.

## What is learned

The first rule was that a route with any recent second receiver is near to all of that receiver's hosts. Two refinements were added before anything ran.
These shares of near traces are computed from the lab's traffic, for one dead host of 120. Only the last was measured.

| Rule | Near |
| --- | --- |
| Second receivers by route alone. A message that names no service has then led everywhere. | 6.6% |
| By route and the first receiver's service | 1.3% |
| And not if the call already has as many receivers as any has lately had | 0.7%; measured 0.5 and 1.0% |

**A stock SDK's calls leave no call record,** only client spans. Without them a stock service that called a dead one read "all known calls accounted for". The coordinator now reads those spans, in traces that have stock spans only. That cost was not measured.

**Silence teaches nothing.** After a restart, a route to a dead host looks exactly like one to an outside API: it never has a receiver. So a route keeps the hosts that were silent in every one of its traces.
So one host that is dead across a restart makes every database call near until its removal. In `fleet-dead-host`'s traffic that would be a third of the traces.
At first a host was let off if each of its services had a peer that answered. But a balancer may send everything to the dead instance, and the third such trace after a restart then read `remote` without its callee.
A wrong `remote` is worse than a needless `near`, so that exception is gone. Saving the routes in the store would end most of the cost, and has not been built.

The same rule was weighed for a stock SDK whose host answers, and that exports nothing. It leaves the records that an idle one does, and its host stays marked for a week. One nightly job would then make
every database call near all day, and `fleet-stock-sdk` plays just that case. So this false `remote` remains, as a known issue. Saved routes would end it for an SDK that once exported.

**Forwarding missed a doubt that an earlier seal's ruling changed.** A ruling on a trace's first seal carries over to its second, but was matched only with the first one's suspects. The ruling on the second then changed nothing,
so the backend kept `remote` while reads said `near`. Every decree is now also matched with the suspects of later seals, whichever batch they are in.

**A seal is made before it settles.** At first a trace with no gaps proved at once that its unreceived calls had left the fleet. Once seals were made 5 s earlier, a new stock SDK could still hold the receiver. Such a route now stays new until that wait is over.

## The lab was too kind

`fleet-dead-host` sent every request away from the dead host, and no call lacked a receiver. So a coordinator that always said `remote` would have passed. A third of the requests now call an outside API, and ten a second reach the dead host through a proxy that strips trails.
`fleet-stock-sdk` now marks a host that serves. The lab still cannot play a service through a stock SDK, so scripted and browser tests stand for that.
One run passed while its player was 10 s behind, so these scenarios and `fleet-churn` now fail if it is over 2 s behind.

## Results

120 hosts, 3 coordinators and 6 store nodes at 4,000 traces/s, on ten cores of a crowded machine. Each row is one run. None had a `remote` trace that lacked a call's only receiver.

| Scenario | `remote`, of the whole `unverified` traces | The player was behind by |
| --- | --- | --- |
| `fleet-dead-host`, before the settling queue | 99.5% of 134,670 | 10 s |
| `fleet-dead-host` | 99.0% of 143,927 | 3.7 s, which failed the run |
| `fleet-stock-sdk`, before the settling queue | 95.6% of 147,815 | 10 s, and 15 late traces failed the run |
| `fleet-stock-sdk` | 94.7% of 161,600 | 0.2 s |
| `fleet-churn`, a quarter read back; 95.4% were `complete` | 99.7% of 4,762 | 0.8 s |

The stock runs begin with the coordinators, so every route is new for 6 of their 40 s. That would give about 8,000 of the 8,495 near traces. They were not counted by time.

The routes' own functions took 1.1% of a coordinator's samples in one of the release runs. That was about 4 µs of the 350 that a trace then cost on that machine. The aim was 1 to 2 µs.

## Saving the routes

Routes lived only in a coordinator's memory, which was wrong in both directions after a restart. A call to an outside API stayed `near` to any host that was already dead, so a rolling upgrade beside one dead host made most doubts near.
And a route to a stock SDK that had stopped exporting looked like one that leaves the fleet, which gave a false `remote`.

| Option | Result |
| --- | --- |
| Ask a peer at start | Not built. It fails with one coordinator, and when all restart. |
| Save each route whole, by compare and set, as thresholds are | Not built. Coordinators would overwrite each other's receivers, and a service that a route had left would be kept for good. |
| **Save single facts, which merge in any order** | Chosen. A coordinator sends a fact when it is news, and again each hour from a real call. The store forgets one after a week. Coordinators now also learn from each other. |

The two known issues' tests pass unchanged. The cost in a storm was not measured by itself: it adds two comparisons to a route's update, and at most 500 facts to a sync.
