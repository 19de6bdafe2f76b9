# A test of Go's `TimeoutHandler` failed once in 500 runs

**Found by** a developer, in a run of the Go plug-in's tests on a busy machine.

**How it showed.** `TestATimeoutHandlerOutsideHandlerFailsARequestThatWritesNothing` found a span with no error.

**Cause.** The test was wrong. Its handler returned as its context ended. `TimeoutHandler` selects between the deadline and the handler's end, and answers 200 if it finds both and picks the second.
Of 3,000 runs that printed the response, 6 had a 200 and no error, and all the other 2,994 had a 503 and an error.

**Fix.** The handler now returns once `TimeoutHandler` has chosen the 503, just before that is written. The assertion is the same. It passed 1,500 runs with the overlay and 1,000 without.

**Cost.** None.
