# A crash had no attributes to count by

**Found by** a tester. `search --by parcel.country` listed every crash under "(none)".

**Cause.** A crashed visit has no span, and its cause had the span ID 0 in place of the caller's.

**Fix.** The cause takes the caller's span, as for any other service that did not answer.

**Test.** `a_crash_points_to_its_callers_span`.
