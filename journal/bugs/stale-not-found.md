# A read said `not_found` for a trace that was refused for overload

**Found by** two testers of histories, in 18 traces of their overloads.

**How it showed.** A manual trigger came before its request, and was rightly refused as `not_found`. The request then ran, and its own trigger was refused for overload. Reads went on saying that no host had the trace, so nobody would trigger it again.

**Cause.** A read gives the refusal of the highest class, and a manual trigger is the highest.

**Fix.** `not_found` ranks below every other reason. The refusals of a trace have no order in time, so one that really came last, after the records were evicted, is passed over too; the earlier reason is still why the trace is missing.

**Test.** `a_refusal_for_want_of_room_outranks_an_earlier_one_that_found_no_trace`, which failed without the fix. The histories were not run again.
