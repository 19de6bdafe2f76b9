//! The API over HTTP, on a store held in memory.

mod bounds;
mod breakdown;
mod clocks;
mod comparison;
mod compat;
mod doubt;
mod drafts;
mod filters;
mod fleet;
mod forward;
mod grafana;
mod inventory;
mod keep;
mod kinds;
mod memory;
mod output;
mod rates;
mod read;
mod rulings;
mod search;
mod search_limits;
mod sifting;
mod support;
mod term_index;
mod traceql;
mod undecided;
