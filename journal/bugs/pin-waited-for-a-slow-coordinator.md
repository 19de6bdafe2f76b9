# A pin waited for a slow coordinator

**Found by** the simulator (slow seed 45600478, and three more in 48,696), with the cause from a review.

**Cause.** One coordinator was slow. The other was cut off from the store and had no weight, but could pin. An unanswered offer waited 2 s, and then went to the same one.

**Fix.** After 1 s a trigger with no answer also goes to another coordinator that is not busy, whatever its weight.

**Test.** `an_unanswered_offer_is_repeated_ever_more_slowly_and_an_answered_one_is_not`.

**Cost.** Two coordinators may then collect one trace.
