//! The agent as a real process, fed by the real SDK and over OTLP.

mod deaths;
mod epochs;
mod exports;
mod inputs;
mod kills;
mod leaving;
mod resources;
mod rules;
#[path = "../support/mod.rs"]
mod support;
