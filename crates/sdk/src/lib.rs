//! Records every request of a service into shared memory, where the host's Backtrail agent keeps it until a trigger
//! asks for it. Recording never blocks, makes no system call and, once warm, does not allocate.
//!
//! ```
//! use backtrail_sdk::{Inbound, Peer, Recorder, Route};
//!
//! # let folder = tempfile::tempdir()?;
//! let recorder = Recorder::builder("rates").data_dir(folder.path()).build()?;
//!
//! # let (traceparent, tracestate) = ("", "");
//! let mut visit = recorder.visit("GET /quote", Inbound::new(traceparent, tracestate));
//! visit.attribute("parcel.weight_g", 1200);
//! {
//!     let lookup = visit.span("look up tariff");
//!     let call = lookup.call(Peer { dialled: "10.0.0.7:8080", service: "tariffs" });
//!     let (traceparent, tracestate) = (call.traceparent(), call.tracestate()); // Send these two headers.
//!     # let reply_header = "";
//!     call.replied(reply_header, Route::Dialled("10.0.0.7:8080"));
//! }
//! visit.fail("no tariff"); // A request that fails at its entry is kept.
//! # Ok::<(), std::io::Error>(())
//! ```

mod call;
mod clock;
mod current;
mod draft;
mod encode;
mod fields;
mod handle;
mod key;
mod local;
#[doc(hidden)]
pub mod manual;
mod ownerless;
mod queue;
mod quick;
mod recorder;
#[cfg(feature = "tracing")]
mod request_span;
mod span;
mod stalls;
mod templates;
mod text;
#[cfg(feature = "tower")]
pub mod tower;
#[cfg(feature = "tracing")]
mod tracing_layer;
mod trail;
mod upkeep;
mod value;
mod visit;
mod w3c;

pub use backtrail_model::trail::REPLY_HEADER;
pub use backtrail_model::{Class, TraceId};
pub use call::{Call, Peer, Route};
pub use current::{InSpan, Traced, current, span, with_current};
pub use queue::QueueHistory;
pub use recorder::{Builder, DEFAULT_DATA_DIR, Reason, Recorder, Scope};
pub use span::{Context, Kind, Link, Span};
pub use text::HeaderText;
#[cfg(feature = "tracing")]
pub use tracing_layer::TracingLayer;
pub use value::{Attributes, Value};
pub use visit::Inbound;
