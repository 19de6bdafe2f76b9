# Forked Rust workers shared trace IDs, and their deaths were not seen

**Found by** a tester of the clients.

**How it showed.** Two workers gave different requests the same IDs. A worker that aborted was `running` and `still_open`, and never
`crash`.

**Cause.** `fork` copies the thread's generator and shares the ring and its lock. The background thread is not copied.

**Fix.** A fork handler clears the seed. Seeding is already a cold path before a thread's first visit, so that is where the child makes its
own ring and thread; the handler itself does neither, since the child may be about to `exec`. The first version gave both children one ring
name, because that came from another copied generator. The new test caught it.

A second tester showed that a child which records nothing kept its parent's lock, so the parent's death fired nothing. The lock now has an open file of its own, which only
a mapping marked `MADV_DONTFORK` keeps. A trigger also makes the child leave, since the ring now ends with the parent.

**Tests.** `a_child_that_records_nothing_does_not_hide_its_parents_end_and_can_still_fire` and `a_forked_child_has_its_own_ids_and_its_death_is_seen` in `crates/sdk/tests/fork.rs`.

**Cost.** Each child that records has a ring, and its first visit makes system calls.

**Python, afterwards.** A tester of the fixes killed a process that had forked through C, where no at-fork hook runs. Its child kept the spool's socket and lock, and nothing fired while that lived.
The agent now also asks whether the socket's maker still exists, at one system call for each spool and drain. An agent in another PID namespace cannot, and there the request fires `still_open`.
Test: `a_death_is_seen_though_a_forked_child_keeps_the_socket`.
