# Behind otelhttp's public endpoint, a failed Go request was stored without its work

**Found by** a tester of the clients: 10 of 10 timeouts and short bodies fired only in a trace of one span, which was `complete`.

**Cause.** Only a span with the stand-in's parent could replace it, and a new root has none.

**Fix.** The new root [takes the request over](../go-stand-in-and-marks.md#a-new-root). 15 of 15 failures are now stored once, with their callees.

**Test.** `TestAPublicEndpointsOutcomeIsInTheTraceThatHasItsWork`.
