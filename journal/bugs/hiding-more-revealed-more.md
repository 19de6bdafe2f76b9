# Hiding more revealed more

**Found by** a tester. With `url.full` added to `redact`, an API key from that URL was stored in the clear wherever a message or a name repeated it.

**Cause.** A URL's secrets were learnt only as they were cut out. A hidden attribute was not searched, so only its whole value was learnt.
The same mistake was one level down, by reading: with `next` hidden, `?next=https://pay/?token=X` was learnt whole, and `X` was not.

**Fix.** A hidden pair is searched like any other before it is replaced. The search for secrets gives overlapping parts, and goes on inside a secret four times, which keeps it linear. The secrets of names and status messages are learnt in the same place.

**Test.** `no_further_rule_reveals_anything` adds three random keys, one at a time, to the rules for 3,000 random pairs of spans.
