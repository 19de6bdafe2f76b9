# A caught failure was named as the cause

**Found by** the design's own notes, and shown by a tester of reads and searches. A cache read failed at 2 ms and was caught.
The handler raised `KeyError` at 900 ms, and the cause was `CacheMiss`.

**Cause.** A failed child of a failed parent was always followed.

**Fix.** It is passed over if the parent names another error, and went on for over half of its time and over 10 ms after the
child and the work beside it had ended. A wrapped exception ends its parent at once, and a parent that waits for a whole fan-out
still has work beside the child, so both are followed. A parent that gives only a status code tells nothing, and its child is followed too.

**Test.** `a_failure_that_its_parent_caught_and_long_outlived_is_not_the_cause`, in `crates/digest/tests/digest/main.rs`.

**Cost.** A parent that cleans up for most of its time and then wraps the error is named in place of its child.
