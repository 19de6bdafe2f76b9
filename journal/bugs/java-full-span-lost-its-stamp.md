# A Java span that started full of attributes was stored twice

**Found by** a tester of the clients.

**How it showed.** With 128 attributes on its builder, or a low limit, a span came twice, and its host passed for a stock SDK's.

**Cause.** The `copy` stamp is a sampler's attribute. Java's SDK adds those last, and drops them if the span is full.

**Fix.** The sampler raises that one span's limit by one, by reflection.

**Rejected.** A higher limit for all spans only moves the case. A mark in the trace state could reach a stock callee, whose only copies the agent would then ignore.

**Test.** `aSpanThatStartsFullOfAttributesIsStillMarkedAsACopy`.

**Cost.** One reflective read for each span. Not measured.
