# A stock service in the middle of a call hid a message that nobody had received

**Found by** a tester of the core, in three traces of two histories and then with no fault.

**How it showed.** One span sent a message, and called a stock Python service that called a Rust one. Nobody took the message, and 10 of 10 traces had no gap for it.

**Cause.** The stock SDK passes the trail on, so the call was matched to the last service's visit. The stock server span was then counted again, as the receiver of the span's first call that had none: the message.

**Fix.** From each visit that a trail reached through a hop, the proof walks up the stock spans to the one that took the call. That span is no other call's receiver. Each span is walked once.

**Test.** `a_stock_service_that_passed_a_trail_on_is_not_also_the_receiver_of_a_message`, which failed without the fix.

**Cost.** One map of a trace's stock spans for each verdict, where a trail came through a hop.

**Not built.** While a span of that chain is missing the walk stops short, and the trace has a gap for that span and none for the message. Taking a receiver for every call through a hop would cover that, but
behind a proxy that records nothing it would take a real consumer from its message.
