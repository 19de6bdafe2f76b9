# Healthy Rust responses fired `aborted`

**Found by** a tester of [the fix for refused responses](rust-refused-response-fired-nothing.md), before its release. Every 304 of an outer ETag middleware fired. So did a subrequest whose body nobody read, and a HEAD or a 304 with a copied `Transfer-Encoding`.

**Cause.** Any body that was dropped unread counted as refused, whoever dropped it. Both framing headers counted as refused too, though hyper leaves `Transfer-Encoding` out where no body may follow.

**Fix.** An unread body is an early end only if its head can explain that: it has `Transfer-Encoding`, several lengths, or a length that is no number. Both headers on an empty response count only if it takes a body, or is a HEAD's with its length first, as in hyper's encoder.

**Cost.** A refusal that only an outer layer's headers cause fires nothing, as in 0.8.0. A body with `Transfer-Encoding` that an outer layer replaces still fires.

**Tests.** `a_body_is_aborted_only_if_it_is_dropped_midway`, which is 0.8.0's again, and three more cases in `a_response_that_hyper_refuses_is_no_success_and_one_that_owes_no_body_is`.
