//! How a request ended. Hooks report facts, and [`Ending::of`] alone judges them.

use crate::outcome::Outcome;
use crate::record::flag;

/// The attribute of a request whose response was seen to end early. Its value is an [`EndedBy`]. A whole response has none.
pub const ENDED_BY_KEY: &str = "backtrail.ended_by";
/// The rule that fires for [`Ending::Aborted`].
pub const ABORTED_RULE: &str = "aborted";

/// Who was seen to end a response first. A hook names a side only on evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndedBy {
    Server,
    Client,
    Unknown,
}

impl EndedBy {
    pub fn name(self) -> &'static str {
        ["server", "client", "unknown"][self as usize]
    }

    /// A word that this release does not know names no side.
    pub fn named(word: &[u8]) -> Self {
        [Self::Server, Self::Client].into_iter().find(|side| side.name().as_bytes() == word).unwrap_or(Self::Unknown)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It has not failed, and its response was whole or its client left during it.
    Answered,
    Failed,
    /// Its client gave up before the response.
    Cancelled,
    /// Its response ended early, and nothing shows which side ended it.
    Aborted,
}

impl Ending {
    /// Judges a request by its own span, and that record's flags.
    pub fn of(flags: u8, span: &[u8]) -> Self {
        if flags & flag::FAILED != 0 {
            return Self::Failed;
        }
        let outcome = Outcome::scan(span);
        match outcome.ended_by {
            _ if outcome.has_failed() => Self::Failed,
            Some(EndedBy::Unknown) => Self::Aborted,
            _ if flags & flag::CANCELLED != 0 || outcome.was_left_unanswered() => Self::Cancelled,
            _ => Self::Answered,
        }
    }
}
