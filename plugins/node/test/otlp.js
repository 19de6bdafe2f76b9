"use strict";
// Reads OTLP's protobuf into the shape of its JSON.
const { root } = require("protobufjs").parse(`
  syntax = "proto3";
  message Request { repeated ResourceSpans resource_spans = 1; }
  message ResourceSpans { Resource resource = 1; repeated ScopeSpans scope_spans = 2; }
  message Resource { repeated Pair attributes = 1; }
  message ScopeSpans { Scope scope = 1; repeated Span spans = 2; }
  message Scope { string name = 1; string version = 2; }
  message Span {
    bytes trace_id = 1; bytes span_id = 2; string trace_state = 3; bytes parent_span_id = 4; string name = 5; int32 kind = 6;
    fixed64 start_time_unix_nano = 7; fixed64 end_time_unix_nano = 8; repeated Pair attributes = 9; uint32 dropped_attributes_count = 10;
    repeated Event events = 11; uint32 dropped_events_count = 12; repeated Link links = 13; uint32 dropped_links_count = 14;
    Status status = 15; fixed32 flags = 16;
  }
  message Event { fixed64 time_unix_nano = 1; string name = 2; repeated Pair attributes = 3; uint32 dropped_attributes_count = 4; }
  message Link { bytes trace_id = 1; bytes span_id = 2; string trace_state = 3; repeated Pair attributes = 4; uint32 dropped_attributes_count = 5; fixed32 flags = 6; }
  message Status { string message = 2; int32 code = 3; }
  message Pair { string key = 1; Value value = 2; }
  message Values { repeated Value values = 1; }
  message Pairs { repeated Pair values = 1; }
  message Value {
    oneof value { string string_value = 1; bool bool_value = 2; int64 int_value = 3; double double_value = 4; Values array_value = 5; Pairs kvlist_value = 6; bytes bytes_value = 7; }
  }`);
const Request = root.lookupType("Request");
const NOTE = "f".repeat(16);

/** Each span's `origin` is its resource and scope, and is not enumerable. */
function spansOf(request) {
  const withHexIds = (key, value) => (key.endsWith("Id") ? Buffer.from(value, "base64").toString("hex") : value);
  const { resourceSpans = [] } = JSON.parse(JSON.stringify(Request.decode(request)), withHexIds);
  return resourceSpans.flatMap(({ resource, scopeSpans: [{ scope, spans }] }) =>
    spans.map((span) => Object.defineProperty({ kind: 0, ...span, status: span.spanId === NOTE ? undefined : { code: 0, ...span.status } }, "origin", { value: { resource, scope } })),
  );
}

const stampOf = (span) => span.attributes.at(-1).value.stringValue;

module.exports = { spansOf, stampOf };
