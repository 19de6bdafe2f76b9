# The oracle knew that a parent was from outside, where no coordinator could

**Found by** five `--watching` seeds with untrue gaps. Only that mode has requests over 60 s after a loss.

| seeds | the request had a parent from outside, and | who was wrong |
| --- | --- | --- |
| 720000232, 720000644, 720001068 | The fleet had a stock SDK. Such an SDK marks no span and may drop one, so the parent may be its span, in a request of any age. | The oracle. `a_missing_parent_may_be_a_stock_sdks_span_of_any_age` requires this gap. |
| 141 | Its forged trail named a host that was cut off. Revision 2 was `complete` as soon as that host had answered. | The oracle. A true trail from a silent host leaves the same evidence. |
| 720001097 | The parent's random ID was `b7acabd5108c267b`, which begins with the fleet's mark. | The product: `known_issue_an_outside_parent_that_begins_with_the_mark_is_no_gap`. The seed still fails. |

In the first four the coordinator doubted a host for a loss from over 60 s before. Limiting that to 60 s would leave out the host that lost the entry of a long request, which is worse.
The doubt costs no `complete`, since the stock SDK or the silent host has a gap anyway.

**Change.** The oracle lets a loss of any age count in those two cases. The host must still have had that loss, and every planted bug is still caught. Seeds 141 and 720000644 now run with the tests.
