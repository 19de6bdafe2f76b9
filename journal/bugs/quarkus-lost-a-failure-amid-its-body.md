# Quarkus lost a failure amid a response's body

**Found by** repeating the shared cases on a busy machine. In 28 of 800 requests whose resource threw after the header, nothing fired.

**Cause.** Quarkus's error handler ends such a response as if it were whole. The plug-in saw the failure only if the connection's close came before the span's end, and the two race. For a bare route nothing closes the connection, so that failure never fired.

**Fix.** A failure handler on the router notes the failure itself. It counts only while the connection is sound, and an I/O error leaves the side unknown. Then 300 of 300 fired.

**Wrong guess.** That a busy event loop would hold the close back. A test that blocked the loop passed 30 times of 30 without the fix.

**Test.** The row "panic in the body of a bare route" in `test_quarkus.py`, which failed each time before.
