# A Java handler's own broken pipe fired nothing

**Found by** a tester of the clients: 0 of 10 downloads were stored that a Spring handler broke off because its child process or its callee had gone.

**Cause.** The plug-in took any cause with the text `Broken pipe` or `Connection reset by peer` for a client that had left. Nothing asked whose connection that was.

**Fix.** Only the servers' own exception types prove that a client has left. For the text alone, the request's connection decides as the request ends. If a hook saw it end, that stands. If Tomcat shows that none of its writes failed, the request has failed. Otherwise it fires `aborted`.
The same guess excused a 500 whose handler had ended its own span. The status now judges that request.

**Cost.** None.

**Test.** `aBrokenPipeAmidAResponseIsTheClientsOnlyIfItsConnectionShowsThat`.
