# A Node request's 500 was recorded as a 200

**Found by** a tester of the clients: 0 of 20 fired when Express's error branch lacked its `return`.

**Cause.** The plug-in read `statusCode` as the response closed. That field stays writable after the head has left.

**Fix.** It reads the head that was sent, and gives the record that code. Go's hook keeps the first status already.

**Test.** The row "500 that is then set to 200" in `plugins/cases/test_failures.py`.
