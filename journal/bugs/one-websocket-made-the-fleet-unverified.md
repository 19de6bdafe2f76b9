# One outside WebSocket made every trace in the fleet `unverified`

**Found by** a tester of the clients, with `Upgrade: websocket, h2c` to a Go server that has no h2c.

**Cause.** Any hijack of a request that offered h2c made the process unfit for life.

**Fix.** The hijack must come from the package h2c, which its stack shows. A client cannot choose that. No other plug-in changes its standing by a request's content.

**Test.** `TestAWebSocketThatAlsoOffersH2CIsAnOrdinaryOne`.
