# Python replicas that seeded `random` shared trace IDs

**Found by** a tester of the clients.

**How it showed.** Two replicas called `random.seed(0)`. A failed request's `complete` trace had the spans of an unflagged request on the other host.

**Cause.** The SDK draws IDs from the global generator, and the plug-in only marked them.

**Fix.** Where the application has the SDK's own ID generator, trace and span IDs come from `os.urandom`, which is also right after any fork.

**Test.** `test_ids_do_not_follow_the_applications_random_seed`.

**Cost.** One system call for each ID.
