# Large slow traces made most errors late

**Found by** a tester of the limits.

**How it showed.** Slow traces of 600 kB came at 2.4 times the rate of two coordinators' links. Only 41% of the small errors were stored in 10 s, and 99% took up to 37 s. With the same bytes in traces of 6 kB, all errors were in time.

**Cause.** The window on pulls counts traces. Whenever it had room, dozens of slow traces began at once, and their first allowances filled the link for seconds.

**Fix.** A part follows the mean size of the slow traces that it has pulled, and of all traces. A slow trace counts in the window as the whole number of mean traces that it is worth (`admission/sizes.rs`). Errors still count as one, and have their second window. The same run then stored all errors in 10 s, and 99% in 7.5 s.

**Rejected.** Weighing against the errors' size alone would throttle a load that has only slow traces, since the window is then already counted in those. Asking for slow traces with no allowance would have them wait after they had begun, against their deadlines.

**Cost.** Two moving means for each trace. Nothing changes until slow traces are twice the mean.

**Test.** `large_slow_traces_count_as_several_while_hosts_answer_late` and `only_slow_traces_that_are_far_larger_than_the_mean_count_as_several`.
