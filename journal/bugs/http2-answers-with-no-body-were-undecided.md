# Whole HTTP/2 answers with no body were `undecided`

**Found by** a tester of the clients: 30 of 30 HEADs in Go, and 22 HEADs and 4 204s of 30 each in Tomcat.

**Cause.** HTTP/2 ends such a stream with its header. Go still counted the handler's unflushed bytes as owed, and Tomcat's hook wanted a length or a closed stream.

**Fix.** A response that owes no body is whole once its header has left.

**Tests.** The rows "over HTTP2" in `plugins/cases/test_failures.py`, and `TestALongHeadOverHTTP2IsWhole`.
