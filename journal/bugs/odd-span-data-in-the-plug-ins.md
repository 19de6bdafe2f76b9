# Odd span data threw into the handler, lost the span, or silenced the process

**Found by** two testers of the clients.

**How it showed.** A link with no context, a span context restored from JSON, or a `datetime` as an event's time turned a 200 into a 500. A
status code that was text, a time before 1970 or a value nested 60 deep lost the whole span. Without the agent's folder, one such line
stopped every later span of the process.

**Cause.** The SDKs check little, and the plug-ins pasted what they were given into JSON, in hooks with no guard. The outbox sent a batch
again after any failure, a 400 included.

**Fix.** Each attribute, event and link is written by itself, and one that cannot be is counted in the span as dropped. Times and enums are
coerced. Every hook has a guard that counts a loss, and a span that cannot be written still ends its visit, one record short. The outbox
halves a batch that gets 400 or 413, and drops only the single line.

**Tests.** `odd data…`, `a span that cannot be written…` and `a line that the agent refuses…`, in both plug-ins' tests.
