//! The program as its users run it: real processes, sockets and disks.

mod backup;
mod bucket;
mod deploying;
mod disks;
mod doors;
mod drafts;
mod exporters;
mod inquiries;
mod inventory;
mod keys;
mod known_issues;
mod ledger;
mod local;
mod lost_entries;
mod oncall;
mod related;
mod rules;
mod support;
mod thresholds;
mod tier;
