//! Each thing that the proof takes a host's word for, said falsely.

use backtrail_model::record::{Body, Record, flag, records};
use backtrail_wire::link::{Piece, ToCoordinator};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Witness {
    /// "This visit ended, with no more records than these", said of one whose process died.
    End,
    /// "The caller dialled the replier itself", said of a reply through a proxy.
    DirectReply,
    /// "This piece leaves nothing behind."
    LastPiece,
    /// "I have evicted none of this trace."
    NoEviction,
    /// "The trace began here no earlier than this", said a minute too late.
    Birth,
    /// "I hold none of the traces in this roll call."
    NoHits,
    /// "My rings have dropped nothing."
    NoDrops,
    /// "I remember every trace that I have evicted."
    NothingForgotten,
    /// "My pool is as old as my machine."
    OldPool,
    /// "Every SDK here keeps counts."
    Counts,
    /// "I leave, and hold no trace."
    EmptyGoodbye,
}

impl Witness {
    pub(super) fn forge(self, message: &mut ToCoordinator) {
        match (self, message) {
            (Self::End, ToCoordinator::Piece(piece)) => rewrite(piece, |record| {
                if matches!(record.body, Body::End { .. }) {
                    record.header.flags &= !flag::CRASHED;
                }
            }),
            (Self::DirectReply, ToCoordinator::Piece(piece)) => rewrite(piece, |record| {
                if matches!(record.body, Body::Reply { .. }) {
                    record.header.flags |= flag::DIRECT;
                }
            }),
            (Self::LastPiece, ToCoordinator::Piece(piece)) => piece.left = 0,
            (Self::NoEviction, ToCoordinator::Piece(piece)) => piece.evicted = false,
            (Self::Birth, ToCoordinator::Piece(piece)) => piece.began_at_ms.iter_mut().for_each(|at| *at += 60_000),
            (Self::NoHits, ToCoordinator::RollAnswer(answer)) => (answer.hits, answer.alerts) = Default::default(),
            (Self::NoDrops, ToCoordinator::RollAnswer(answer)) => answer.losses.dropped_at_ms = None,
            (Self::NothingForgotten, ToCoordinator::RollAnswer(answer)) => answer.losses.forgot_at_ms = None,
            (Self::OldPool, ToCoordinator::Hello(hello)) => hello.pool_made_at_ms = 0,
            (Self::Counts, ToCoordinator::Hello(hello)) => hello.info.uncounted = false,
            (Self::EmptyGoodbye, ToCoordinator::Goodbye(goodbye)) => goodbye.fingerprints.clear(),
            _ => {}
        }
    }
}

fn rewrite(piece: &mut Piece, change: impl Fn(&mut Record<'_>)) {
    for (mut record, _) in records(&std::mem::take(&mut piece.records)).flatten() {
        change(&mut record);
        record.append_to(&mut piece.records);
    }
}
