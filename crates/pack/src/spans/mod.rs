//! The streams into which spans that have no template are split, so that the compressor sees only the little that it can shrink.
//!
//! A field is a *head* and a value. The head is its tags and lengths, and an attribute's key. Fields whose heads differ
//! only in their lengths share a *stem*. Each stem remembers its last field and the stem that followed it, so the
//! next head is nearly always known before it is read, and takes no byte here.
//!
//! | stream | holds | stored |
//! | --- | --- | --- |
//! | shape | an [`op`] for each field | compressed |
//! | text | new heads, and values that are new text | as [words](crate::words), compressed |
//! | noise | IDs, hex strings at two digits a byte, and [numbers](crate::number): lengths, distances and times | as it is |
//!
//! ```text
//! shape  (RAW | span)*
//! span   the bytes in its length, 1 to 4    (RAW | field)*    END
//! field  (NEW_STEM | STEM? LENGTH?)    an operation from SAME up
//! ```
//!
//! Bytes that are not understood are `RAW`, so any bytes come back exactly.

mod head;
mod join;
mod split;
mod values;

pub use join::join;
pub use split::Splitter;
pub use values::common_len;

/// What a writer has made of a block's spans.
pub struct Streams<'a> {
    pub shape: &'a [u8],
    /// A buffer, and its parts that are to be stored.
    pub text: (&'a [u8], &'a [std::ops::Range<u32>]),
    pub noise: &'a [u8],
}

const SPAN_TAG: u8 = 0x12;
const WIDEST_LENGTH: u8 = 4;

/// The numbers that an operation takes are in the noise, unless it says otherwise.
mod op {
    /// A length, and that much of the text.
    pub const RAW: u8 = 0;
    pub const END: u8 = 5;
    /// The length of a head, which is in the text, and of its value. Stems are numbered from 1.
    pub const NEW_STEM: u8 = 6;
    /// Another stem than was foreseen. Its number is in the shape.
    pub const STEM: u8 = 7;
    /// The value has another length than the stem's last.
    pub const LENGTH: u8 = 8;
    /// The stem's last value.
    pub const SAME: u8 = 9;
    /// The distance back to the value.
    pub const EARLIER: u8 = 10;
    pub const NOISE: u8 = 11;
    pub const HEX: u8 = 12;
    pub const UUID: u8 = 13;
    pub const TEXT: u8 = 14;
    /// The distance back to the value's first bytes, and the length of the rest, which is in the text.
    pub const PREFIX: u8 = 15;
    /// As [`TIME`], and later times count from it.
    pub const START: u8 = 16;
    /// The difference from the last start, in zigzag.
    pub const TIME: u8 = 17;
    /// Eight bytes of the noise. Later times count from it.
    pub const FAR_TIME: u8 = 18;
    /// A span ID, as a signed byte of [steps](backtrail_model::record::steps_between) from the last `NEAR_ID` or `FAR_ID`.
    pub const NEAR_ID: u8 = 19;
    /// Eight bytes of the noise.
    pub const FAR_ID: u8 = 20;
}
