//! Whole store clusters, written to as a coordinator would and read over HTTP.

mod expiry;
mod faults;
mod harness;
mod ledger;
mod membership;
mod old_disks;
mod relay;
mod service;
mod slow;
mod space;
mod upgrade;
mod writer;
