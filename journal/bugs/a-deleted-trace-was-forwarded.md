# A deleted trace was forwarded later, or raised the alert for lost spans

**How it showed.** One tester deleted 20 traces while the backend was away, and all 20 were sent when it returned. Another triggered a deleted trace again, and `BacktrailForwardingLoses` fired.

**Cause.** The outbox dropped only expired traces. And any seal that could not be read back counted as expired.

**Fix.** Each request loses its deleted traces before each try. A deleted trace's seal counts as nothing.

**Cost.** While a shard has any mark, each request's span IDs are read once more.

**Test.** `a_deleted_trace_is_neither_forwarded_from_the_outbox_nor_counted_as_expired`.
