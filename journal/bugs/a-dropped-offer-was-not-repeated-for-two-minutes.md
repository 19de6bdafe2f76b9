# A dropped offer was not repeated for two minutes

**Found by** a review of the design.

**How it showed.** Only in a test: past 65,536 unread offers in one part, the oldest got no answer.

**Cause.** An agent trusts an overloaded coordinator to keep an offer for 120 s. The trace's other hosts have no pin meanwhile, and keep only 60 s.

**Fix.** The coordinator answers a trigger's dropped offer with `Later`, so the agent repeats it within 2 to 16 s.

**Cost.** One small message for each.

**Test.** `an_offer_that_finds_no_room_to_wait_is_answered`.
