# A late export made a request seem younger than a loss

**Found by** the simulator (harsh seed 62204115), and shown on processes by a tester of verdicts. A stock gateway's agent was down for 12 s. Its callee's host
had lost its pool meanwhile, and was in no gap.

**Cause.** A stock span was dated by its arrival less the export delay, and a stock root then dated the request.

**Fix.** A request whose root is a stock span is undated, so every loss counts. Such a trace is never `complete` anyway.

**Test.** `a_loose_root_does_not_date_its_request_since_its_export_may_have_been_held_up`.

**Cost.** Such a trace lists each host that has ever lost a pool or a record, or has one gap for them all where they are over 64.
A host that was removed counted as such a loss, until [that was fixed](needless-gaps-and-wrong-reasons.md).
