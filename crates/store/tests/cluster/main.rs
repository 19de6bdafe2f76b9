//! Whole store clusters, written to as a coordinator would and read over HTTP.

mod absences;
mod backup;
mod clocks;
mod damage;
mod expiry;
mod faults;
mod forwarding;
mod harness;
mod identity;
mod known_limits;
mod ledger;
mod membership;
mod names;
mod old_disks;
mod receipts;
mod relay;
mod restore;
mod room;
mod rulings;
mod service;
mod slow;
mod space;
mod upgrade;
mod versions;
mod writer;
mod zones;
