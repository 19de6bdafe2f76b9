# A dialled host that had lost its visit was only `unverified`

**Found by** the simulator (`--harsh` seed 100057899). One span made a hedged call and sent a message. The host that was dialled lost its visit with its pool, and later took the message.

**Cause.** A stock SDK's span passed for the call's receiver, so only the roll call's doubt was left. That becomes `crashed` if the host was dialled and has no visit under the calling span. The message's visit counted as one, though its trail named another call.

**Fix.** A visit whose trail names one call of its parent span counts for that call alone.

**Test.** `a_host_that_has_one_call_of_a_span_is_still_named_for_another_that_it_lost`, which failed before the fix.
