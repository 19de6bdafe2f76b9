# A short burst had its errors refused after it had ended

**Found by** a tester of the limits.

**How it showed.** A burst of 4.5 s at 14 times the capacity had 27,495 of its 31,470 errors refused, about 3 s after its end.

**Cause.** Errors were shed once the moving mean of their *arrivals* had exceeded the capacity for 7 s. That mean outlasts a burst by 0.6 s × ln(burst / capacity), and a burst's offers come seconds late. One period of shedding then refused the whole backlog.

**Fix.** The excess must have lasted 7 s by the errors' own times of firing. The errors of the last second must exceed the capacity by their plain count, and the mean must have done so for 7 s plus those errors' age (`admission/excess.rs`). No threshold has changed.

**Cost.** Errors that do last are shed later by their offers' age plus half a second.

**Test.** `a_burst_of_errors_is_refused_neither_for_its_height_nor_for_offers_that_come_late`.
