# A span's name broke a Python process pool

**Found by** a tester who reviewed [the fix for pools](python-work-lost-its-context.md), which caused it.

**How it showed.** Under a span whose name could not be pickled, work that the application gave to a process pool raised. `imap` of trivial work was 2.7 times slower.

**Cause.** The visit's beginning went to the worker as it was, with the name and start time that the application had given. `imap` pickled it, and the worker built a context from it, for every item.

**Fix.** What the worker needs goes as one JSON text, and the worker keeps the last context that it built.

**Wrong guess.** That `str()` or a format always gives a plain `str`. A subclass can survive both, and `marshal` refused it.

**Test.** `test_a_span_whose_name_or_time_cannot_be_pickled_breaks_no_pool`.

**Cost.** Pickling, unpickling and calling one item takes 7 µs, against 14 µs before and 2 µs with no plug-in. The rest is the pickling of the wrapper and the change of context.
