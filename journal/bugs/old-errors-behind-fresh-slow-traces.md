# An error that had waited 7 s went behind every fresh slow trace

**Found by** a review of loosened tests, and shown by a tester of agents and coordinators.

**How it showed.** With `--max-traces 2000` and a steady flood of slow traces, 426 errors still waited after 50 s, while 4,658 slow
traces that had fired later were stored.

**Cause.** The queue put freshness before class. That had been chosen so that fresh traces kept their 10 s after an overload, and a
unit test held it in place. The brief favours errors without that exception.

**Fix.** Class comes first, and freshness decides only within a class. The same run now leaves no error waiting.

**Test.** `an_error_goes_before_a_slow_trace_however_long_it_has_waited`, which replaces the test that asserted the opposite order.

**Cost.** After an overload, fresh slow traces wait until the backlog of errors has drained. It was not measured.
