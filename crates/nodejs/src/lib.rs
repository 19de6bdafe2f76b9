//! The native module of `plugins/node`, which `plugins/node/src/native.d.ts` declares.
//!
//! A call through Node-API costs about as much as recording an attribute, and an object with a finalizer much more. So
//! a span stays in JavaScript, and crosses once as it starts and once as it ends, each time as one [`message`].

// A test build registers nothing with Node.
#![cfg_attr(test, allow(dead_code))]

mod message;
mod outlet;
mod spans;

use backtrail_plugin as plugin;
use napi_derive::napi;

#[napi]
fn new_trace_id() -> String {
    const_hex::encode(plugin::new_trace_id().0)
}

#[napi]
fn new_span_ids(count: u32) -> String {
    const_hex::encode(Vec::from_iter((0..count).flat_map(|_| plugin::new_span_id().to_be_bytes())))
}

#[napi]
fn mark_span_id(id: String) -> String {
    format!("{:016x}", message::span_id(&id).map_or_else(plugin::new_span_id, plugin::mark_span_id))
}

#[napi]
fn is_status_key(key: String) -> bool {
    plugin::is_status_key(key.as_bytes())
}

#[napi]
fn blames_server(grpc_code: u32) -> bool {
    grpc_code.try_into().is_ok_and(plugin::grpc::blames_server)
}
