# With the Python plug-in, each uWSGI worker hung for 30 s at its exit

**Found by** a tester of the clients.

**How it showed.** Under `--max-requests`, a service answered nobody while its workers were replaced.

**Cause.** uWSGI forks in C, so no hook runs. The SDK's batch processor notices the fork at its next span, and only then replaces its thread. The plug-in kept every span from it,
so at exit it waited for its parent's thread.

**Fix.** The batch processor gets spans until it has noticed. The agent ignores these copies. Node and Rust have no such fork.

**Test.** `test_a_worker_that_was_forked_in_c_gets_an_exporting_thread_for_its_exit_to_wait_for`.

**Cost.** One export for each such worker.
