//! The coordinator: it admits triggers, walks breadcrumbs, and seals traces with the verdict of [`backtrail_proof`].
//!
//! Each layer uses only those above it in this table.
//!
//! | module | job |
//! | --- | --- |
//! | `time`, `ids`, `settings`, `snapshot`, `stats` | Plain values |
//! | `admission` | The limit on work in hand, and the order in which delayed traces go |
//! | `fleet` | The hosts, their links, and the log of roll calls |
//! | `intake` | Splits what a link has read into facts and span bytes |
//! | `routes` | Where calls have led, by which doubts are ranked |
//! | `trace` | One trace, from its offer to its seal |
//! | `ancestry` | Whether the request above a stock SDK's span was healthy |
//! | `part` | A share of the traces, which one thread works on at a time |
//! | `coordinator` | [`Coordinator`]: all of the above as one state machine, with no I/O and no clock |
//! | `shell` | [`run`]: sockets, threads and the store's client |

mod admission;
mod ancestry;
mod coordinator;
mod declared_routes;
mod fleet;
mod ids;
mod intake;
mod part;
mod routes;
mod rulings;
mod settings;
mod shell;
mod snapshot;
mod spare;
mod stats;
mod time;
mod trace;

pub use admission::Bottleneck;
pub use coordinator::{Coordinator, Done, Job, MAX_TICK_INTERVAL};
pub use declared_routes::{Route, RouteList};
pub use fleet::LinkAction;
pub use ids::LinkId;
pub use intake::{Intake, IntakeError};
pub use settings::Settings;
pub use shell::{Config, run};
pub use stats::Stats;
pub use trace::{Progress, Timer};
