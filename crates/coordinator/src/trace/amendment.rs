//! Changing the doubts of a settling seal without judging its trace again.
//!
//! A host that is late, or that tells of a loss during the wait, changes the doubts of every seal that is settling. Such a
//! bystander changes neither the spans, the facts nor the headline. So the seal gets only new gaps, and a new search in its skeleton.

use std::sync::Arc;

use backtrail_model::HostId;
use backtrail_proof::{Closing, Obligation, Since, Start, Verdict};
use smallvec::SmallVec;

use super::Common;
use super::collection::Collection;
use super::doubts::Doubts;
use super::finished::{Body, Finished};
use super::reasons::dialled_without_replier;
use super::seal::absent_hosts;
use super::skeleton::Head;
use crate::fleet::Fleet;

/// What an amendment needs to know of the verdict.
#[derive(Debug)]
pub(super) struct Amendable {
    start: Start,
    since: Since,
    /// Only the facts can tell whether a doubt of one of these hosts is a missing receiver.
    dialled: SmallVec<[HostId; 2]>,
}

/// Declared routes clear a host by its stock services, which no tally shows and which may have changed.
pub(super) fn may_rest_on_routes(Closing { named, last }: Closing<'_>, common: &Common) -> bool {
    !common.settings.routes.is_empty() && named.stock_hosts().chain(last.stock_hosts()).next().is_some()
}

impl Collection {
    /// `None` unless every gap comes from the search.
    pub(super) fn amendable(&self, verdict: &Verdict, fleet: &Fleet) -> Option<Amendable> {
        let is_of_search = |open: &Obligation| matches!(open, Obligation::NoMore(..) | Obligation::NoMoreFromStockSdks);
        let since = verdict.since.filter(|_| verdict.open.iter().all(is_of_search))?;
        let dialled = dialled_without_replier(&self.evidence.facts, fleet).map(|(host, ..)| host).collect();
        Some(Amendable { start: verdict.start, since, dialled })
    }
}

impl Finished {
    /// Gives the seal the doubts that these rounds leave. Returns false, and changes nothing, if only a verdict can.
    pub(super) fn amend(&mut self, closing: Closing<'_>, common: &Common) -> bool {
        let Ok(clearance) = &mut self.terms.clearance else { return false };
        let Some(Amendable { start, since, dialled }) = &clearance.amendable else { return false };
        let seal = self.body.spool_mut().lent_to.as_mut().expect("a finished trace has its seal");
        let (version, mut head, rest) = Head::split_from(&seal.skeleton).expect("this process wrote the skeleton");
        let search = head.search.as_mut().expect("a trace that is clear was searched for");
        if search.until != closing.named.asked_at() || may_rest_on_routes(closing, common) {
            return false;
        }
        let had_stock_sdks = search.doubts_stock_sdks();
        search.conclude(closing, *start);
        // The fleet's first stock SDK can hide a request's start.
        if search.doubts_stock_sdks() != had_stock_sdks || search.doubts.iter().any(|(host, _)| dialled.contains(host))
        {
            return false;
        }
        let doubts =
            Doubts { roll: Some(closing.last), since: *since, stored: &[], fired_at: self.dates.fired_at, common };
        let findings = doubts.of_search(search);
        if findings.iter().any(|found| found.expiry.min(self.dates.last_call()) > search.until) {
            return false;
        }
        let (skeleton, head_len) = head.join(version, rest);
        let seal = Arc::make_mut(seal);
        (seal.gaps, seal.skeleton) = (super::listing::gaps(&findings, &[], &common.fleet), skeleton);
        clearance.sealed.absent = absent_hosts(&findings);
        if let Body::Packed(packed) = &mut self.body {
            packed.head_len = head_len;
        }
        true
    }
}
