# Innocent values stood out against requests that were not usual

**Found by** a tester who used the page as a new user would, on `up --demo --incidents`. With no baseline, the country GB stood out for a slow instance at "73%, usually 2.9%", though 65% of all requests had it. Later, a third of a baseline were the incident's own slow requests.

**Cause.** Without a baseline, traces that were kept for other trouble stood in, and nearly all were a bad deploy's failures for Norway. And a baseline takes whatever is not flagged, so it takes slow requests once a threshold has risen.

**Fix.** Only baselines are usual. A comparison leaves out those that took as long as the search's slow requests of the same entry, measured at their tenth percentile.
The bar against chance is also eight times as high. With five failures and 20 random keys, 29 of 300 comparisons showed an innocent value, and the test now allows 12.

**On the way.** Sampled traces seemed a fair stand-in, but a rule may pick them by an attribute.

**Cost.** Nothing stands out until a baseline is taken, which is one more click. A weak sign needs a few more failures.

**Left.** A baseline that was taken with a filter on an attribute is still used as if it were of all requests.

**Test.** `traces_that_were_kept_for_other_trouble_or_by_hand_are_not_usual`, `a_baselines_requests_that_are_as_slow_as_the_flagged_ones_are_not_usual`, `among_many_keys_an_innocent_value_seldom_stands_out_and_a_guilty_one_does`.
