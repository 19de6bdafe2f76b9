"use strict";
// A server with an `emit` of its own, as spdy's has, passes by the one that the instrumentation wraps.
const assert = require("node:assert/strict");
const { EventEmitter } = require("node:events");
const { knownIssue } = require("./known-issue.js");
const { listen, recorded } = require("./sdk.js");

knownIssue("a_node_server_with_its_own_emit_records_its_failures", "the request has no span", async (_, issue) => {
  const server = await listen((_request, response) => response.writeHead(500).end());
  server.emit = EventEmitter.prototype.emit;
  const socket = require("node:net").connect(server.address().port, "127.0.0.1");
  socket.write("GET / HTTP/1.1\r\nhost: x\r\nconnection: close\r\n\r\n");
  assert.match((await socket.toArray()).join(""), /^HTTP\/1.1 500/);
  await new Promise((resolve) => server.close(resolve));
  if (!recorded().some(({ kind, status }) => kind === 2 && status.code === 2)) throw issue;
});
