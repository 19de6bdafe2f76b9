# OTLP/JSON with the status `"ERROR"` got a 200 and lost its failure

**Found by** a tester, from Fluent Bit's issue 12397. None of 20 failed jobs was stored or counted.

**Cause.** An enum's unknown name became zero, so the span had no status. `"kind": "SERVER"` was lost in the same way. A body with `batches` in place of `resourceSpans` had only unknown fields, which OTLP has a receiver ignore.

**Fix.** An enum takes its full or its short name, in any case. Any other name rejects its span, which gives a partial success and a gap.
A request that yields no span, and has a key for a span's ID, gets a 400 that says where spans belong. That covers other envelopes than `batches` too.

**Cost.** A span with a kind that Backtrail cannot name is rejected, where it used to be kept with no kind.

**Test.** `json_that_strays_from_otlp_is_read_as_meant_or_refused`.
