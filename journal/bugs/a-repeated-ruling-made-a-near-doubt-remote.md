# A repeated ruling made a near doubt remote

**Found by** a tester.

**How it showed.** A stock host rebooted, and the coordinators restarted. 27 of 27 near doubts became `remote`, and no search by doubt found them.

**Cause.** The heir's ruling replaced the seal's gap with one that had no `parent_span`. By reading, the index also missed the lift of such a gap, and a gap with no host beside a call with no known host.

**Fix.** The new change keeps the `parent_span`. A search by doubt reads the trace in the other two cases.

**Cost.** More reads in a search by doubt after lifts.

**Test.** `a_search_by_class_or_doubt_agrees_with_a_read_after_any_ruling`.
