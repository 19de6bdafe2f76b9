//! The vocabulary that every part of Backtrail shares. Nothing here does I/O or reads a clock.

pub mod attribute;
mod by_reason;
mod category;
pub mod conceal;
pub mod cursor;
pub mod delivery;
pub mod duration;
pub mod ending;
pub mod fetch;
mod fleet;
pub mod fleet_rules;
pub mod grpc;
mod id;
pub mod identity;
pub mod open_calls;
pub mod origin;
pub mod outcome;
pub mod plain;
pub mod proto;
pub mod proxy;
pub mod rates;
pub mod record;
mod rule_tag;
pub mod ruling;
pub mod schema;
mod seal;
pub mod service;
mod span_buffer;
mod threshold;
pub mod tier;
pub mod time;
pub mod trail;
mod trigger;
mod trigger_count;
pub mod twins;
mod unavailable;
pub mod version;
pub mod work;

pub use by_reason::ByReason;
pub use category::Category;
pub use compact_str::CompactString as Text;
pub use fleet::{HostInfo, HostStatus, RosterEntry};
pub use id::{BadTraceId, ClusterKey, Crumb, Epoch, Fingerprint, HostId, Slot, TraceId, rendezvous};
pub use rule_tag::RuleTag;
pub use seal::{
    Attempt, Awaits, Basis, Chunk, Doubt, Gap, GapReason, Headline, RootCause, Seal, Site, Source, SpanGroup, Ticket,
    TriggerNote, Wait, Watch,
};
pub use span_buffer::{GroupHead, Origin, SpanBuffer};
pub use threshold::{
    OperationKey, SavedThreshold, SavedThresholds, Sketch, Slowdown, Threshold, ThresholdChange, ThresholdSummary,
    ThresholdsToSave,
};
pub use trigger::{
    Cause, Class, Counts, Ledger, MAX_RELATED, OpenTriggers, PendingTrigger, Rank, Refusal, RefusalReason,
    RefusedTriggers, StoredBy, Trigger, TriggerId, related_traces,
};
pub use trigger_count::TriggerCount;
pub use unavailable::Unavailable;
