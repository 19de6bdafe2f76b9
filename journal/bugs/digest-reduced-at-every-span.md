# A giant trace with many failures took 30 s to store

**Found by** a tester of reads and searches. A million spans, half of them short failures, were whole after 30 s. With no
failures it took 2 s.

**Cause.** A digest was reduced once it had over 256 nodes, but a reduction could keep 128 long spans, 128 failed ones and
more. Each further span then caused a whole reduction. Counting confirmed it: 5,106,355 steps for 20,000 spans.

**Fix.** Every purpose has a budget, and an assertion at compile time holds their sum under two thirds of the size that starts a
reduction, which is now 768. The builder and the merger share both.

**Test.** `the_work_for_a_span_is_the_same_when_half_of_a_giants_spans_have_failed`, in `crates/digest/tests/digest/large.rs`.
