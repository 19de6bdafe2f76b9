# A rebooted host stayed `running`

**Found by** a tester.

**How it showed.** A trace had running visits on two hosts. One died and the other rebooted, and the trace went on calling the second `running`.

**Cause.** A verdict was news only if its counts of open gaps fell, and one more `unreachable` outweighed two fewer `running`.

**Fix.** A new `crashed` gap is news by itself, as a new `evicted` one is.

**Cost.** None.

**Test.** `a_running_visit_that_is_lost_with_its_pool_is_news_though_another_running_host_is_silent`.
