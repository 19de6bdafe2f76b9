//! The intake over real sockets, with prost as an independent encoder and a stand-in for the agent.

mod compression;
mod connections;
mod fidelity;
mod harness;
mod protocol;
mod proxies;
mod stamps;
mod tokens;
