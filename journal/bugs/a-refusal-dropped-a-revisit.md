# A refusal dropped a revisit

A trace was stored with a gap for a host that was cut off. When that host came back 36 s later, it offered its own trigger for the trace, and then gave up the pin for want of room.
The coordinator had forgotten that it had stored the trace, so it refused the collection as a new one. The revisit for the host's return had joined that collection, and ended with it. The gap stayed for good.

A collection now hands its revisit back when it is refused, as it did when it was put aside.

The simulator's `a_host_claims_what_it_has_evicted_and_then_forgets_it` showed it, with pools of 128 KiB, in two of four builds. The offer and the revisit must come in the same turn, so any change to the messages moved it.
