# A Go handler that hung before its first byte passed for a stream

**Found by** a review of the same bug in Node and Python.

**How it showed.** After `WriteHeader`, or inside `io.Copy`, a hang fired neither `still_open` nor `cancelled`.

**Cause.** The response counted as begun once its header was fixed. net/http holds it until a flush, or until it outgrows 6 KiB of buffers (4 KiB in HTTP/2).

**Fix.** It counts as begun only then. `ReadFrom` is called twice: first for the 512 bytes after which the server flushes, and then with the bare source, since a wrapped one would lose `sendfile`.

**Tests.** `TestAClientThatHasHadNoByteCancelsItsRequest`, and the row `hang after the status` in `plugins/cases/test_failures.py`.
