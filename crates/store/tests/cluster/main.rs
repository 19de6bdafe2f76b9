//! Whole store clusters, written to as a coordinator would and read over HTTP.

mod expiry;
mod faults;
mod harness;
mod membership;
mod service;
mod space;
mod upgrade;
