//! The checker. It compares what the services did with what the HTTP API returns, and knows nothing of how the
//! product reaches a verdict.

pub mod audit;
mod census;
mod corrections;
pub mod deadlines;
pub mod drain;
pub mod expectations;
mod findings;
mod gaps;
pub mod gates;
mod harm;
mod judge;
pub mod ledger;
pub mod misses;
pub mod pressure;
mod shares;
mod stalls;
pub mod sweep;
mod tally;
#[cfg(test)]
mod tests;

pub use findings::{Finding, Findings, Promise};
pub use harm::{Circumstances, Harm};
pub use judge::{Case, Revision};
pub use tally::Tally;
