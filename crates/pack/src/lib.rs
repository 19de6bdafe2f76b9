//! Packs: many seals and chunks in one immutable string of bytes, built by a coordinator and kept as it is by every
//! replica.
//!
//! ```text
//! pack     "BTP", version: u8, directory length: u32 LE, directory, notes, blocks
//! section  checksum of the rest: xxh3, u64 LE; version: u8; content
//! ```
//!
//! The directory, each note and each block is a section, so any of them can be read and checked alone.
//!
//! - The *directory* lists the [`Entry`]s. It is all that a store node reads on ingest.
//! - An entry's [`Note`] is what search needs of it, uncompressed.
//! - A *block* holds a few whole entries and their sources, compressed together.

mod ample;
mod block;
mod block_writer;
mod comparison;
mod compress;
mod directory;
mod directory_rows;
pub mod fact;
mod format_2;
mod format_3;
mod format_4;
mod format_5;
mod format_6;
mod hex;
mod listing;
mod note;
pub mod number;
mod origin;
mod packer;
pub mod probe;
mod rows;
mod ruled;
mod section;
mod span_set;
mod spans;
mod templates;
pub mod term;
mod words;

pub use block::{Block, Content, Entries, Evidence};
pub use comparison::{BadComparison, Comparison};
pub use compress::Effort;
pub use directory::{Directory, Entry, Extent, Location, Part};
pub use listing::full_names::Renaming;
pub use note::{CLOCK_SLACK_NS, FILTER_BLOCK, Note, Outline, Verdict, filter_of, salted};
pub use origin::LinkOrigin;
pub use packer::{Item, Packer};
pub use rows::numbers::key_of;
pub use section::{PackError, VERSION, is_intact};
pub use span_set::SpanSet;
pub use templates::Templates;

/// Multiplying by it spreads any bits into the high ones.
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
