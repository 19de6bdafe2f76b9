//! Protocol bugs planted on purpose, to show that the oracle would catch them. Each rewrites messages between the
//! real state machines, so the product has no trace of it.

mod label;
mod witness;

use backtrail_model::ruling::Decree;
use backtrail_model::{Gap, GapReason, Seal};
use backtrail_wire::link::{Offer, OfferReason, ToCoordinator};
use clap::ValueEnum;
pub use label::Label;
pub use witness::Witness;

use crate::Check;
use crate::agenda::SECOND;
use crate::scenario::HORIZON;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A seal leaves out the gaps that have this label.
    Omit(Label),
    /// A seal gives this reason to every gap that has a host, or this cause to every `unverified` gap.
    Mislabel(Label),
    /// A host gives this witness when it should not.
    Forge(Witness),
    Other(Mistake),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mistake {
    /// A gap does not say which host it is about.
    NamelessGaps,
    /// An `unverified` gap does not give its cause.
    NoCause,
    /// A host that could not say "no" is said to have lost its part.
    DoubtIsEvidence,
    /// A host that the evidence names is only `unverified`.
    EvidenceIsDoubt,
    /// A complete trace is said to have a call that nobody took.
    NeedlessGap,
    /// A seal leaves out one host's spans.
    LoseSpans,
    /// A revision holds as of a time before its trigger.
    StaleVerdict,
    /// A revision promises to watch for half a horizon.
    ShortWatch,
    /// Hosts do not offer late work.
    NoWatch,
    /// Rulings add no doubt.
    NoRuledDoubts,
    /// The answers to roll calls are lost, so seals wait for them.
    LoseRollAnswers,
    /// A trigger is offered only while it is new, so it is not offered again after a failover.
    NoFailover,
    /// A trigger is offered only once it has waited for longer than the seal may.
    LateOffers,
    /// The store writes a revision without checking that it is the next.
    NoCompareAndSet,
    /// A store that is down acknowledges seals.
    AcknowledgeEarly,
    /// A merged trigger is counted twice.
    CountTwice,
    /// A first revision names no trigger.
    CountNone,
    /// A status does not say which traces were refused.
    NamelessRefusals,
    /// A status does not say which triggers are pending.
    NamelessPending,
}

impl Bug {
    pub fn all() -> Vec<Self> {
        let labels = Label::value_variants().iter().flat_map(|&label| [Self::Omit(label), Self::Mislabel(label)]);
        let witnesses = Witness::value_variants().iter().copied().map(Self::Forge);
        labels.chain(witnesses).chain(Mistake::value_variants().iter().copied().map(Self::Other)).collect()
    }

    pub fn name(self) -> String {
        let (prefix, value) = match self {
            Self::Omit(label) => ("omit-", label.to_possible_value()),
            Self::Mislabel(label) => ("all-", label.to_possible_value()),
            Self::Forge(witness) => ("forge-", witness.to_possible_value()),
            Self::Other(mistake) => ("", mistake.to_possible_value()),
        };
        format!("{prefix}{}", value.expect("no value is hidden").get_name())
    }

    /// The check that must catch it.
    pub fn symptom(self) -> Check {
        match self {
            Self::Forge(Witness::EmptyGoodbye) => Check::HostNotNamed,
            // Counts and roll calls back this witness up, so what shows is a host blamed for records that it still has.
            Self::Forge(Witness::LastPiece) => Check::WrongReason,
            Self::Omit(_) | Self::Forge(_) => Check::FalseComplete,
            Self::Mislabel(_) => Check::WrongReason,
            Self::Other(mistake) => mistake.symptom(),
        }
    }

    /// Returns false to drop the message.
    pub(crate) fn going_up(self, message: &mut ToCoordinator) -> bool {
        match self {
            Self::Forge(witness) => witness.forge(message),
            Self::Other(mistake) => return mistake.going_up(message),
            Self::Omit(_) | Self::Mislabel(_) => {}
        }
        true
    }

    pub(crate) fn ruling(self, Decree { rulings, .. }: &mut Decree) {
        rulings.retain(|ruling| self != Self::Other(Mistake::NoRuledDoubts) || ruling.change.added().is_none());
    }

    pub(crate) fn sealing(self, seal: &mut Seal) {
        match self {
            Self::Omit(label) => seal.gaps.retain(|gap| !label.is_on(gap)),
            Self::Mislabel(label) => seal.gaps.iter_mut().for_each(|gap| label.put_on(gap)),
            Self::Other(mistake) => mistake.sealing(seal),
            Self::Forge(_) => {}
        }
    }
}

impl std::str::FromStr for Bug {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let names = || Self::all().into_iter().map(Self::name).collect::<Vec<_>>().join(", ");
        Self::all().into_iter().find(|bug| bug.name() == name).ok_or_else(|| format!("the bugs are {}", names()))
    }
}

fn is_late(offer: &Offer) -> bool {
    matches!(offer.reason, OfferReason::Late | OfferReason::LateAndLost)
}

impl Mistake {
    fn symptom(self) -> Check {
        match self {
            Self::NamelessGaps => Check::HostNotNamed,
            Self::NoCause | Self::DoubtIsEvidence | Self::EvidenceIsDoubt => Check::WrongReason,
            Self::NeedlessGap => Check::NeedlessGap,
            Self::LoseSpans => Check::FalseComplete,
            Self::StaleVerdict | Self::ShortWatch => Check::WrongTime,
            Self::NoWatch | Self::NoRuledDoubts => Check::LateWorkLost,
            Self::LoseRollAnswers => Check::NeedlessWait,
            Self::NoFailover => Check::PinnedLate,
            Self::LateOffers => Check::StoredLate,
            Self::NoCompareAndSet => Check::Rewritten,
            Self::AcknowledgeEarly => Check::FalseAcknowledgement,
            Self::CountTwice => Check::Ledger,
            Self::CountNone | Self::NamelessRefusals | Self::NamelessPending => Check::StoredUncounted,
        }
    }

    fn going_up(self, message: &mut ToCoordinator) -> bool {
        match (self, message) {
            (Self::NoWatch, ToCoordinator::Offer(offer)) => return !is_late(offer),
            (Self::LoseRollAnswers, ToCoordinator::RollAnswer(_)) => return false,
            (Self::NoFailover, ToCoordinator::Offer(offer)) => {
                return offer.waited_ms < 100 || is_late(offer);
            }
            (Self::LateOffers, ToCoordinator::Offer(offer)) => return offer.waited_ms > 7_500,
            (Self::CountTwice, ToCoordinator::Status { status, .. }) => {
                status.ledger.iter_mut().for_each(|counts| counts.merged *= 2);
            }
            (Self::NamelessRefusals, ToCoordinator::Status { open, .. }) => open.refused.clear(),
            (Self::NamelessPending, ToCoordinator::Status { open, .. }) => open.pending.clear(),
            _ => {}
        }
        true
    }

    fn sealing(self, seal: &mut Seal) {
        let gaps = seal.gaps.iter_mut();
        match self {
            Self::NamelessGaps => gaps.for_each(|gap| gap.host = None),
            Self::NoCause => gaps.for_each(|gap| gap.cause = None),
            Self::DoubtIsEvidence => gaps.for_each(label::make_cause_the_reason),
            Self::EvidenceIsDoubt => gaps.for_each(label::make_reason_the_cause),
            Self::NeedlessGap if seal.gaps.is_empty() => {
                let (reason, detail) = (GapReason::Unanswered, Default::default());
                seal.gaps.push(Gap { host: None, reason, cause: None, detail, parent_span: 0 });
            }
            Self::LoseSpans if seal.spans.groups().len() > 5 => {
                let mut groups = seal.spans.to_otlp();
                groups.pop();
                seal.spans = groups.into();
            }
            Self::CountNone => seal.stored_by = None,
            Self::StaleVerdict => seal.as_of_unix_us -= SECOND,
            Self::ShortWatch => seal.watched_until_unix_us -= HORIZON / 2,
            _ => {}
        }
    }
}
