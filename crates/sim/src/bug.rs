//! Protocol bugs planted on purpose, to show that the oracle would catch them. Each rewrites messages between the
//! real state machines, so the product has no trace of it.

use backtrail_model::record::{Body, Record, flag, records};
use backtrail_model::{GapReason, Seal};
use backtrail_wire::link::{OfferReason, ToCoordinator};

use crate::Check;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// A reply through a proxy is taken as proof that the request had one receiver.
    TrustProxies,
    /// A host that has dropped records or lost its pool still answers a plain "no".
    HideLosses,
    /// A roll call's hits are lost.
    IgnoreRollAnswers,
    /// Hosts do not watch for the traces that a roll call named.
    NoWatch,
    /// Silence is called a crash.
    SilenceIsACrash,
    /// Every `crashed`, `evicted` and `unreachable` gap is called `unanswered`.
    AllUnanswered,
    /// A gap does not say which host it is about.
    NamelessGaps,
    /// A seal leaves out one host's spans.
    LoseSpans,
    /// A trigger is offered only while it is new, so it is not offered again after a failover.
    NoFailover,
    /// The store writes a revision without checking that it is the next.
    NoCompareAndSet,
    /// A store that is down acknowledges seals.
    AcknowledgeEarly,
    /// A merged trigger is counted as stored.
    CountTwice,
}

impl Bug {
    /// The check that must catch it.
    pub fn symptom(self) -> Check {
        match self {
            Self::TrustProxies | Self::HideLosses | Self::IgnoreRollAnswers | Self::LoseSpans => Check::FalseComplete,
            Self::NoWatch => Check::LateWorkLost,
            Self::SilenceIsACrash | Self::AllUnanswered => Check::WrongReason,
            Self::NamelessGaps => Check::HostNotNamed,
            Self::NoFailover => Check::PinnedLate,
            Self::NoCompareAndSet => Check::Rewritten,
            Self::AcknowledgeEarly => Check::FalseAcknowledgement,
            Self::CountTwice => Check::Ledger,
        }
    }

    /// Returns false to drop the message.
    pub(crate) fn going_up(self, message: &mut ToCoordinator) -> bool {
        match (self, message) {
            (Self::TrustProxies, ToCoordinator::Piece(piece)) => {
                for (mut record, _) in records(&std::mem::take(&mut piece.records)).flatten() {
                    record.header.flags |= if matches!(record.body, Body::Reply { .. }) { flag::DIRECT } else { 0 };
                    Record::append_to(&record, &mut piece.records);
                }
            }
            (Self::HideLosses, ToCoordinator::RollAnswer(answer)) => answer.losses = <_>::default(),
            (Self::HideLosses, ToCoordinator::Hello(hello)) => hello.pool_made_at_ms = 0,
            (Self::IgnoreRollAnswers, ToCoordinator::RollAnswer(answer)) => answer.hits.clear(),
            (Self::NoWatch, ToCoordinator::Offer(offer)) => return offer.reason != OfferReason::Late,
            (Self::NoFailover, ToCoordinator::Offer(offer)) => {
                return offer.waited_ms < 100 || offer.reason == OfferReason::Late;
            }
            (Self::CountTwice, ToCoordinator::Status { status, .. }) => {
                status.ledger.iter_mut().for_each(|counts| counts.stored += std::mem::take(&mut counts.merged));
            }
            _ => {}
        }
        true
    }

    pub(crate) fn sealing(self, seal: &mut Seal) {
        match self {
            Self::SilenceIsACrash => {
                let silent = seal.gaps.iter_mut().filter(|gap| gap.reason == GapReason::Unreachable);
                silent.for_each(|gap| gap.reason = GapReason::Crashed);
            }
            Self::AllUnanswered => seal
                .gaps
                .iter_mut()
                .filter(|gap| gap.reason < GapReason::Running)
                .for_each(|gap| gap.reason = GapReason::Unanswered),
            Self::NamelessGaps => seal.gaps.iter_mut().for_each(|gap| gap.host = None),
            Self::LoseSpans if seal.spans.len() > 5 => drop(seal.spans.pop()),
            _ => {}
        }
    }
}
