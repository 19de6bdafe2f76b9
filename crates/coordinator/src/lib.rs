//! The coordinator: it admits triggers, walks breadcrumbs, proves completeness and seals traces.
//!
//! [`Coordinator`] makes every decision, with no I/O and no clock. [`Intake`] prepares one link's messages for it.
//! [`run`] joins them to sockets and to the store.

mod admission;
mod balance;
mod collection;
mod coordinator;
mod credit;
mod decide;
mod edges;
mod evidence;
mod few;
mod fleet;
mod headline;
mod inbound;
mod intake;
mod late;
mod links;
mod newcomers;
mod part;
mod proof;
mod recent;
mod report;
mod returns;
mod roll;
mod room;
mod shared;
mod shell;
mod skeleton;
mod spool;
mod stats;
mod strangers;
mod table;
mod time;
mod verdict;
mod walk;

pub use coordinator::{Coordinator, MAX_TICK_INTERVAL};
pub use fleet::LinkId;
pub use intake::{Intake, IntakeError};
pub use links::LinkAction;
pub use shared::Settings;
pub use shell::{Config, run};
pub use stats::Stats;
