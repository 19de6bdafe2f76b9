# Needless gaps for a first export

**Found by** the simulator. Of 91 failing seeds in 76,300, 53 had this gap.

| Cause | Fix | Test |
| --- | --- | --- |
| A coordinator dated a trigger by when it read the offer. After its own pause it waited afresh, and gave that wait up if a host was short of pins. | An offer has its time by the host's clock, and the coordinator adds the time that it has certainly spent on its way. | `an_offer_that_is_read_late_does_not_begin_the_wait_for_a_first_export_afresh` |
| When a host stalled at the closing round, the seal [dropped that round](gap-for-a-short-stall.md) to spare the host its name, though it had other gaps anyway. | Such a seal keeps the round, which rules out an export on every other host, and names the one that missed it. | `a_seal_that_has_a_gap_in_any_case_keeps_its_closing_round_and_names_the_host_that_missed_it` |

With both, 8 of 78,450 fresh seeds had the gap. The two were not counted apart.

The first fix adds about five bytes to an offer, which moves every event on a simulated narrow link. Two fixed tests then failed in turn: `--slow` seed 9, with the known untrue `unreachable`, and the failover on narrow links, with two late errors.
The second failed for the same four of eight seeds with the fix's logic on and off, so it shows a weakness of the failover. The fix was held back for one release. That weakness was [the pacing of errors](a-dead-coordinators-errors-moved-late.md), and the test now runs all eight seeds.

## What is left

A history check on real processes calls the gap needless in any revision that lacks no visit. Before these fixes it counted 390 such revisions of 1,993 traces. None was a trace's last.

| The request ended, after its trigger | Stored before the export was due | Stored after |
| --- | --- | --- |
| Within 0.8 s | 0 | 88 |
| Within 2 s | 20 | 11 |
| Later | 244 | 27 |

No first revision of the last row can do without the gap: `complete` covers an export for 5 s after the last record, and the seal is due at 7 s. A later revision could wait, at the price of its spans' 10 s.

In each of the first row that was read, one host had been paused for 8 s just as the wait ended, so some gap was due. Naming that host would pass the check, and leave the verdict `unverified`. But a coordinator cannot tell
a paused host from a paused relay, since it does not know which links are relayed. That was not built. About half of those had a trigger that had waited in a ring for a stopped agent. Dating it by the application's stamp would end their wait
sooner, and was not tried: a wrong stamp would shorten a wait that a `complete` rests on.

## A pin that seemed never to end

Seed 5503 failed `NeverEnds`. A host forgets after 76 s that a trace is stored, but a later revision's watch lasts longer. Its last look brought the old records again, and the collection then waited 5.8 s for an open call that the stored revision had waited for already.
A collection with no new record now does not (`an_offer_of_records_that_are_stored_already_does_not_wait_for_an_open_call_again`).

About one plain seed in 10,000 still fails so, with pools of 128 KiB whose tables of watches overflow. By reading, each collection without news begins a watch, whose looks bring the next one.
