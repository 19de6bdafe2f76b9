# Dropped children counted as their parent's wait

**Found by** a tester of reads and searches. A page with 400 quick queries and a render of 500 ms named the page itself, with
1,410 ms. Among 41 calls, the wait went to one with 2 ms of its own and not the one with 76 ms.

**Cause.** A span's own time was the least over separate views of its children, and a reduction forgot the children that it
dropped. A piece also kept only five calls, though only their callees can tell which one waited.

**Fix.** A dropped child leaves a cover: a window under its parent, with the busy time in it. Covers join so that a repeat adds
nothing. A piece keeps up to 128 calls. No bounded digest can pair every call with its callee, so it also carries bounds on what it
dropped, and names no wait if another could be over a tenth longer. Covers and bounds are rows of a sort that 0.4.0 never wrote,
so its stored digests are read as they are.

**Tests.** `many_quick_children_are_not_their_parents_wait`, `the_wait_among_many_calls_is_found_or_is_not_named` and
`a_digest_that_version_0_4_0_stored_gives_its_headline`, in `crates/digest/tests/digest/large.rs`. In `plain.rs` the old code
was wrong in 104 of 1,200 random cases.

**A wrong guess.** A dropped cover seemed harmless once its parent had been seen. That parent was then sent again without its
children, and took the wait. Every dropped cover now counts in the bounds.

**Cost.** A piece with 128 calls or more that may have the wait carries up to 6 kB of digest, where it had under 800 bytes, and the
giant's test allows that for its gateway. A trace with hundreds of equal calls has no longest wait.
## A late child among joined pauses

Own time is too high where a child comes late into a window whose pauses have been joined: nothing shows whether it ran beside that window's children or in their pauses.
Of equal pauses, as a clock of milliseconds gives, the first 15 were kept, which left one window with nearly everything. A wait of 1,500 ms read 1,785.

**Fix.** Cuts at equal pauses are spread out. **Test:** `a_late_child_that_overlaps_hundreds_of_others_hides_only_one_window_of_them`.

**Tried and failed.** Choosing the windows so that the idlest is as little idle as it can be. That swallowed long pauses, which is where a child in another piece usually lies,
and two other tests gave wrong waits. Counting each inexact join in the bounds was not built: a repeated piece would count too, and most large traces would name no wait.

**What is left.** The error is at most the busy time of the windows in which the late child begins and ends. No digest of bounded size can end it, since the exact answer depends on every pause:
`known_issue_a_late_child_that_overlaps_hundreds_of_others_leaves_the_exact_wait`.
