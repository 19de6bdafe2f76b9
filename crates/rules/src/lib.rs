//! Decides which requests are flagged with no code in the application. Nothing here does I/O or reads a clock.
//!
//! Each agent has a [`Judge`], which looks at spans and counts the durations of requests. Each coordinator has a
//! [`Merger`], which adds up those counts from every host and answers with the fleet's thresholds.

mod bucket;
mod callee;
mod conditions;
pub mod credentials;
mod cuts;
mod early;
mod environment;
mod escapes;
mod excused;
mod failure;
mod file;
mod fleets;
mod hidden_values;
mod histogram;
mod judge;
mod links;
mod merger;
mod names;
mod operations;
mod pattern;
mod plain_names;
mod push;
#[cfg(test)]
#[path = "../tests/support/random_spans.rs"]
mod random_spans;
mod recent;
mod redact;
mod replays;
mod request;
mod routine;
mod source_redactors;
mod spelling;
mod spread;
mod timings;
mod usual;

use backtrail_model::{attribute, outcome};
pub use callee::Callee;
pub use failure::{failure, failure_label};
pub use file::{Rules, RulesError};
pub use judge::Judge;
pub use links::{Link, has_dropped_received_links, links, received_links};
pub use merger::{Merger, MergerConfig};
pub use operations::name;
pub use outcome::{bears_on_outcome, has_failed, is_status_key};
pub use push::is_cancelled;
pub use redact::{Check, Redactor};
pub use request::{Role, decides_outcome, is_nested, is_parent_remote, only_receives, record_has_failed};
pub use routine::{begins_response, request_name};
pub use timings::Timings;
