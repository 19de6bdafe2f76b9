//! Rows: a block's spans as templates and values, from format 7 on.
//!
//! Values are stored without becoming OTLP. Each is only sorted into one of the [three streams](crate::spans): IDs and
//! times are *noise*, new text is *text*, and the codes below are the *shape*. A block defines each layout, template
//! and string where it first uses it, and numbers them from zero in that order, so it needs nothing outside itself.
//!
//! ```text
//! row       PLAIN <length>  |  template, values
//! template  KNOWN_TEMPLATE + its number  |  NEW_TEMPLATE layout, a string for each constant field
//! layout    1 + its number  |  0, a string with the template less its constants, a string with a byte a slot: it varies
//! value     <an event's time - start>  |  number  |  string  |  (PREFIXED string)? packed
//! number    a byte under 128  |  INLINE + length, bytes  |  NOISY + length <bytes>  |  REPEATED + length <distance>
//! string    KNOWN_STRING + 2 × its number  |  NEW_STRING, 2 × the length of new text + has a base, <base> <kept>?
//! packed    its odd header, as in values <bytes>  |  EARLIER, the header <distance>
//! ```
//!
//! Codes are varints. Parts in `<>` are in the noise, and a distance counts back through the noise. A new string may
//! begin with `kept` bytes of an earlier one, its base. A `PLAIN` row stands for so many bytes of the block's OTLP.
//! Any other row's IDs and times are the next [head](crate::listing::Head) in the listing.
//!
//! A constant that is only the start of a value counts as part of that value. So the many templates that differ only in
//! where a statement is cut all store that statement once.

mod layout;
pub mod numbers;
mod probe;
mod read;
mod selection;
mod strings;
mod table;
mod write;

pub use layout::{Field, Kind, Layout};
pub use probe::{Memo, select};
pub use read::{Streams, read};
pub use selection::{Select, Selection};
pub use table::{Table, TermsGiven};
pub use write::RowWriter;

mod code {
    pub const PLAIN: u64 = 0;
    pub const NEW_TEMPLATE: u64 = 1;
    pub const KNOWN_TEMPLATE: u64 = 2;

    pub const NEW_STRING: u64 = 0;
    pub const EARLIER: u64 = 2;
    pub const PREFIXED: u64 = 4;
    pub const KNOWN_STRING: u64 = 6;

    pub const INLINE: u8 = 0x80;
    pub const NOISY: u8 = 0x90;
    pub const REPEATED: u8 = 0xa0;
}
