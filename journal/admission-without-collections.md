# An overload that keeps its errors in time

## The problem

At three times its capacity the tier had 95.8 to 99.6% of its errors whole in 10 s, and stored a quarter less than its steady rate. Each offer opened a whole collection, and was answered by an ask that drew an empty piece.
In the simulator a coordinator that could store 330 traces/s stored 4 when it was offered 1,020.

## A waiting trace is an entry

An entry keeps the offers that came for its trace, and they are replayed into a collection when its turn comes. The origin hears `Queued`, in a batch, and sends nothing back.

| the answer to an offer | verdict |
| --- | --- |
| None: the hold's fingerprint stands for it | Not built. It comes 350 ms later, and does not say whose offer arrived. |
| `Queued`, as a third state of the agent's offer | Not built. The ledger relies on a refusal from one coordinator being ignored while another subscribes, and each such rule would have needed a twin. |
| `Queued`, as a subscription that is sent nothing | Built. Those rules hold unchanged. |

## That was not the main cause

I expected the entry to end the trouble. With it alone, `fleet-overload` (120 hosts, 70 s, ten shared cores) still had 99.5% of its errors in time, and stored 6,059 traces/s against 8,550. Its seconds showed three causes.

1. **The weights swung, and whole queues followed them.** Their sum went between 125 and 297 of 300. Coordinators read up to 78,000 offers a second for 33,000 triggers, and up to 3,500 seals a second were conflicts.
   A delay counted the backlog over a rate of half a second, which is noise when every queue is full. Slow traces now count for at most 2 s, and a coordinator says when it is *full*, so that no waiting trace moves to it.
2. **Newest first makes a passing burst late.** The errors at the bottom wait until the whole burst has drained. They now go oldest first for as long as all can be in time.
3. **Sealing came 5.4 s after admission,** so pulling and sealing took turns, with a period of 7 to 10 s. Seals are now made before the wait. Packing still comes after it, and counts in the work in hand only then.

The lab could not offer 27,000 traces/s on that crowded machine again. One run that seemed to pass had in fact been offered about 9,000. So the next runs hold three coordinators to one core, with 60 hosts and 14,850 traces/s.

| one run each | the three changes, 43 s | with the next section's too, 60 s |
| --- | --- | --- |
| Errors whole in 10 s; the slowest; refused | 100%; 7.4 s; none | 91.6%; 23 s; 7 |
| Stored a second: steady, overload | 4,450; 4,966 | 4,165; 4,557 |
| The least sum of the weights, of 300 | 173 | 100 |
| Stored traces that were in time | 74% | 78% |
| Late pins | 124; the slowest 3.1 s | 132; 3.2 s |

## The first second

The late pins that the report showed were from the moment at which the core first ran short. One coordinator lost weight before its peers called themselves full, and its traces moved to them. A busy coordinator now counts as full.
A coordinator with one part also read only 1,500 offers in a turn, and now reads 6,000.

**The limit halved once a review, however late the review.** It rests at 256 MB, and in the simulator the reviews of an overloaded coordinator came a second apart. Six seconds of work had begun before it bound.
A review that is 150 ms late now cuts the limit below the work in hand. With that commit the simulator's coordinator went from 4 traces/s to 395, where the entry alone had gained nothing.

**Offers were still twice the triggers that agents passed on.** My reading is that the other hosts of a withdrawn trace offered it as late work, which got no answer while the trace waited. Those offers now get `Queued` too.

## The second run was worse

Two coordinators lost all their weight, and that still moved their queues: offers reached 59,000 a second. Many seals could not wait for a first export, and 55 of the traces that were checked kept that gap.
The machine was more crowded, and two runs cannot show whether the cut for a late review contributed. A coordinator now keeps a weight of 5 while all its peers have 2 s of delay. 

A third run of 60 s, with that and the next section's change, had 99.5% of its errors whole in 10 s, the slowest after 11.6 s, and refused none. It stored 4,344 traces/s against 4,012, of which 62% were in time. One pin was late.
So it misses the 99.9% and the 80%. The queues' least room, 20,000 each, is 14 s of such a small tier's work, and all of that is stored late. In all three runs the steady phase had a queue already, which flatters the comparison of rates.
The late pins are not explained, and are open. Nor did the offers fall as my reading predicted.

## A limit with a dead time of 5.4 s

At 2,000 hosts each coordinator's traces in hand swung between 5,000 and 110,000, though round trips were mostly under 130 ms. My reading is that commits were slow. Those are of traces admitted an export delay earlier, which keep coming whatever the limit does.
They fill it, nothing begins, and an export delay later the store is idle.

While only the store is slow, seven traces now begin for every eight commits. So admission follows the store's own rate, and its queue still drains. In the simulator, with commits that slow to 3 s at 500 traces/s,
1,514 of 8,000 traces were late before and none is now. With commits of 2 s none was late either way. The simulator's store has a delay and no limit on its rate, so the full size is still to be run.

## The lab's gate

It asked for 90% of the run's best five seconds. Those are in the calm, when the queue drains with no offers to read: 7,173 a second above. It now asks for 95% of the best five seconds of a ramp that passes through the capacity.
