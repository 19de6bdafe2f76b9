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
//! - A *block* holds a few whole entries and their sources. Its spans are templates' values, as their agents sent them.
//!   It defines the templates that it needs, apart from those in the pack's [`Dictionary`].

mod ample;
mod block;
mod block_writer;
mod compress;
mod dictionary;
mod directory;
mod format_2;
mod format_3;
mod hex;
mod lexicon;
mod listing;
mod note;
mod packer;
mod section;
mod span_set;
mod templates;
pub mod term;

pub use block::{Block, Content, Evidence};
pub use compress::Effort;
pub use dictionary::{Dictionary, DictionaryPlace};
pub use directory::{Directory, Entry, Extent, Location, Part};
pub use lexicon::{DictionaryPack, Lexicon};
pub use note::{FILTER_BLOCK, Note, Outline, Verdict, salted};
pub use packer::{Item, Packer};
pub use section::{PackError, VERSION, checksum, is_intact};
pub use span_set::SpanSet;
pub use templates::{Templates, as_otlp};
