# A pool was counted under two names

**Found by** a tester of the operator's tools.

**How it showed.** A host served under a provisional name, and its agent then went back to 0.6.0. Its 50 stored errors became 100 fired, of which 50 were refused as `lost`.

**Cause.** 0.6.0 knows no provisional names. It took over the pool, with its epoch and counts, under the host's own name.

**Fix.** The fleet's leader subtracts from such a status what the same pool has reported under its other name. Making the pool foreign to 0.6.0 would have lost its pending triggers.
The subtraction ends when the roster forgets the other name, a week after its removal.

**Test.** `a_pool_that_reports_under_a_provisional_name_and_its_own_is_counted_once`.
