# A backlog of revisions seemed not to drain (no bug)

**Found by** two testers of the core, with `--max-traces` of 128 and 512 and a stock SDK. Two minutes after the last fault, revisions were still being made and related traces were pending.

**Cause.** A lost pool puts every watched trace in doubt, and each gets a revision. Beside a stock SDK a collection waits out the export delay, and only half of `--max-traces` are collected at once. With 128 that made about 30 revisions in each 6 s.
The pending related traces were not starved. They were new, since a piece that is pulled again fires for its links again.

**What was done.** The history was run again with a longer wait. The backlog ended 230 s after the last fault, with no pin or trigger left and a ledger that agreed with the reads. The default table is 4,000 times as large. The manual now gives the rate.
