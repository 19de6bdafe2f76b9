# A Go dispatcher gave each job a gap

**Found by** a tester of the marks for jobs, before their release. A loop started each job's root span and handed it to a goroutine. Every call had its context, and 1 of 10 jobs was `complete`, against 10 in 0.8.0.

**Cause.** The worker ends the span, so the dispatcher keeps the job's mark, and the next job seems to begin inside it. That job's calls then passed for the earlier one's lost work.

**Fix.** A call in a job's own context leaves no gap in another root span that began with no context. A request or a message further out still gets its gap.

**Cost.** A root span that has lost the context of another such root leaves it no gap, as in 0.8.0.

**Still open (G14).** A consumer's loop that hands each message's span to a goroutine, and then polls with no context, gives that message a gap. Until the span ends elsewhere, the poll looks like the message's own call. Dropping the marks of messages would bring back traces that are `complete` without their callee, which is worse. Deciding at the span's end, by which goroutine ends it, is untried.

**Tests.** `TestAJobsCallLeavesNoGapInItsDispatchersOtherJobs` and `TestARootSpanThatHasLostAMessagesContextLeavesAGap`.
