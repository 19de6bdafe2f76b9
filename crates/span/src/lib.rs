//! The compact form of a span: a [`Template`], which holds what repeats, and bare *values*.
//!
//! A [`Learner`] turns an OTLP `Span` into the two, and [`Template::decode`] turns them back. Every field returns in
//! its place with its content; only a length that was written with spare bytes comes back shorter. A span that fits no
//! template stays OTLP. The Rust SDK skips OTLP: it drafts an [`inline`] span, which [`Plans`] turn into values.
//!
//! **A template holds only bytes that each of its spans has.** So whoever may see a span may see its template, and a
//! template that leaves a host with a flagged span tells nothing about any other request.
//!
//! ```text
//! template  a slot for each field, in order
//! slot      role: u8    protobuf tag: u8    has a rest: u8    key    constant     (each of the two after a varint length)
//! values    span ID: 8 bytes    parent: 8 bytes    start: u64    end - start: zigzag varint    the rest of each slot
//! rest      a number as protobuf writes it, an event's time - start as a zigzag varint, or text:
//! text      varint 2 n, and n bytes  |  varint 2 n + 1, and n hex digits in pairs  |  varint 1, and a UUID's 16 bytes
//! ```
//!
//! A field's content is its slot's constant followed by its rest. For example, `url.path = "/orders/7"` may have the
//! key and `/orders/` in the template, and take two bytes of the values.

mod definition;
mod field;
pub mod group;
pub mod inline;
mod learner;
mod outline;
mod pattern;
mod plan;
mod planner;
mod rests;
mod shape;
mod slots;
mod template;
mod text;

pub use definition::Definer;
pub use field::{Role, same, tag, take_number, take_sized};
pub use learner::Learner;
pub use outline::timing;
pub use plan::{Layout, Plan, Planned, Plans};
pub use planner::{Full, Planner};
pub use slots::{Places, SlotRef};
pub use template::{Template, unzigzag, zigzag};
pub use text::{Text, hex_bytes, hex_digits};

/// Values begin with the span's ID, its parent's and its start, of eight bytes each. One that the span lacks is zero.
pub const FIXED_LEN: usize = 24;
