# A gevent worker's first requests stayed `running`

**Found by** a tester of the clients.

**How it showed.** Of 20 requests that waited while a worker started, the failures kept a `running` gap and the successes fired
`still_open`.

**Cause.** Every greenlet passes a lock that was made before gevent's patch. Starting the link's thread yielded before the new `Process` was
stored, so each greenlet made its own.

**Fix.** The `Process` is stored before anything yields.

**Tests.** `test_greenlets_that_pass_the_lock_share_one_process` in `plugins/python/tests/test_visits.py`.
