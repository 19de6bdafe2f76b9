# A host that came back was not heard

**Found by** a tester of verdicts (the first three) and by a review with the simulator (the last).

| How it showed | Cause | Fix |
| --- | --- | --- |
| One host was back and another still dead: no revision. | A trace waited until all its unnamed hosts were back. | It is judged again 5 s after any is back. |
| A host back after 315 s kept its piece to itself. | A host that had expired was taken for gone, and its traces were dropped. | They are kept, and make way first when the table is full. |
| On a quiet cluster a gap stayed for 59 s. | A host counted as back only after a quick round trip, and its last one included its pause. | It is pinged. |
| One host returned as another fell silent: no revision. | Only the number of open gaps was compared. | Any host that is no longer awaited is news. |

**Tests.** `duties.rs` among the coordinator's tests. The simulator's new check `StaleGap` demands that no last revision waits for a host that is back.

**Cost.** More revisions while several hosts are away: at most one for each trace every 5 s.
