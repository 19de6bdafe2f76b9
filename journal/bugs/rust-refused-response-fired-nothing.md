# A Rust response that hyper refused fired nothing

**Found by** a tester of the clients: 0 of 20 requests were stored, though their clients got no answer or a 500. The responses had both `Content-Length` and `Transfer-Encoding`, two lengths, a length that is no number, or the status 102.

**Cause.** hyper drops such a response's body without polling it. The layer took every unpolled body for one that nobody had asked for, as a HEAD's is, without looking at the request.

**Fix.** A body is owed unless the method, the status or a length of 0 says otherwise. An owed body that is dropped unread is an early end like any other, so it fires `aborted` unless the client was seen to leave.
This needs no copy of hyper's rules for headers. An empty body leaves nothing to drop, so two heads that HTTP forbids are named: an interim status, and both framing headers.

**Cost.** A layer outside ours that replaces a body without reading it now makes its request `undecided`. That hit every cache hit, so [the rule was narrowed](rust-healthy-responses-fired-aborted.md).

**Test.** `a_response_that_hyper_refuses_is_no_success_and_one_that_owes_no_body_is`.
