//! What a revision keeps of its proof, so that any coordinator can make the next one.
//!
//! A skeleton is the cluster [`Version`], a [`Head`] as postcard, its pieces after their length, and the [`facts`] that
//! the revisions up to [`Prior::parent`] lack. Version 0.5.0 wrote no pieces.

use std::borrow::Cow;
use std::cell::RefCell;

use backtrail_digest::Digest;
use backtrail_model::identity::{Identifier, SpanIdentity};
use backtrail_model::proto::{self, Fields, Value};
use backtrail_model::record::kind;
use backtrail_model::version::Version;
use backtrail_model::{Class, Crumb, Epoch, Gap, GroupHead, Headline, HostId, TraceId, Trigger, TriggerId, plain};
use backtrail_proof::{FRESH, Facts, Lead, Search, Since, VisitId};
use backtrail_wire::facts;
use backtrail_wire::store::Prior;
use backtrail_wire::uplink::mark_hash;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::Shared;
use super::collection::Collection;
use crate::intake::KEEP_BYTES;
use crate::time::{Earliest, Instant, LONG_AGO, millis};

/// What 0.5.0 wrote in place of a version. Earlier skeletons are not read.
const UNNUMBERED_MARK: u8 = 3;
/// Half of what the store takes in one seal. Larger facts are left out, and later revisions say so in a gap.
const MOST_BYTES: usize = 64 << 20;

thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::default());

/// Every moment in it is on the clock of the process that sealed it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Head {
    /// The trigger that stored the trace.
    pub first: Trigger,
    /// Span bytes in this revision and all before it.
    pub bytes: u64,
    /// The trace takes no further revision.
    pub is_closed: bool,
    #[serde(with = "postcard::fixint::le")]
    pub sealer: u64,
    pub sealed_at: Instant,
    /// The same moment by the store's clock.
    pub sealed_unix_ms: u64,
    pub as_of: Instant,
    /// That moment as the revision states it.
    pub as_of_unix_us: u64,
    pub born_at: Instant,
    pub changed_at: Instant,
    pub search: Option<Search>,
    /// Of the hosts that an open obligation names.
    pub leads: Vec<Lead>,
    pub digest: Digest,
    /// As in [`Triggers::links`](super::Triggers::links).
    #[serde(default, with = "backtrail_model::version::Since::<11>")]
    pub links: Vec<(HostId, TraceId)>,
    /// The digests of pieces that `digest` lacks, as their agents wrote them.
    #[serde(skip)]
    pub pieces: Vec<u8>,
}

impl Head {
    /// A skeleton, and where its [pieces and facts](pieces_and_facts) begin.
    pub(super) fn encode(&self, version: Version, facts: &Facts) -> (Vec<u8>, usize) {
        SCRATCH.with_borrow_mut(|bytes| {
            version.scope(|| plain::append(&(version, self), bytes));
            let head_len = bytes.len();
            plain::append(&self.pieces.len(), bytes);
            bytes.extend_from_slice(&self.pieces);
            let facts_from = bytes.len();
            facts::write(facts, Default::default(), bytes);
            // A seal may wait for seconds, and a copy has no spare room.
            let skeleton = if bytes.len() > MOST_BYTES { &bytes[..facts_from] } else { &bytes[..] }.to_vec();
            bytes.clear();
            bytes.shrink_to(KEEP_BYTES);
            (skeleton, head_len)
        })
    }

    /// The head alone, and the bytes that follow it.
    pub(super) fn split_from(bytes: &[u8]) -> Option<(Version, Self, &[u8])> {
        let (version, bytes) = match bytes.split_first()? {
            (&UNNUMBERED_MARK, rest) => (Version::UNNUMBERED, rest),
            (&number, rest) if Version(number) >= Version::FIRST => (Version(number).known().ok()?, rest),
            _ => return None,
        };
        let (head, rest) = version.scope(|| postcard::take_from_bytes(bytes)).ok()?;
        Some((version, head, rest))
    }

    /// A skeleton with this head before the `rest` of another, and where that rest begins.
    pub(super) fn join(&self, version: Version, rest: &[u8]) -> (Vec<u8>, usize) {
        SCRATCH.with_borrow_mut(|head| {
            version.scope(|| plain::append(&(version, self), head));
            let joined = ([&head[..], rest].concat(), head.len());
            head.clear();
            joined
        })
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<(Self, Option<Facts>)> {
        let (version, head, rest) = Self::split_from(bytes)?;
        let (pieces, rest) = if version == Version::UNNUMBERED { (&[][..], rest) } else { pieces_and_facts(rest)? };
        let head = Self { pieces: pieces.to_vec(), ..head };
        let (nobody, mut stored) = (Crumb { host: HostId(0), epoch_tag: 0 }, Facts::default());
        Some((head, facts::read(rest, nobody, 0, &mut stored).ok().map(|_| stored)))
    }
}

/// Splits what follows a skeleton's head.
pub(super) fn pieces_and_facts(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    postcard::take_from_bytes(bytes).ok()
}

/// The latest stored revision.
#[derive(Debug)]
pub(crate) struct Base {
    pub(super) revision: u32,
    pub(super) class: Class,
    pub(super) bytes: u64,
    pub(super) weight: u64,
    pub(super) headline: Headline,
    /// The spans of revisions in an older format. The upgrade has emptied the pools, so no host sends those again.
    pub(super) unread_spans: u64,
    pub(super) gaps: Vec<Gap>,
    pub(super) as_of: Instant,
    pub(super) as_of_unix_us: u64,
    /// No earlier than its newest record was written.
    pub(super) changed_at: Instant,
    pub(super) search: Option<Search>,
    /// That search has the doubts of the rulings up to this position in its shard's log.
    pub(super) heeded: u64,
    /// Of hosts that the fleet has forgotten.
    pub(super) stray_leads: Vec<Lead>,
    /// Some of its facts could not be read, so no later revision can account for all its spans.
    pub(super) lacks_facts: bool,
    /// As in [`Prior`]. A host's word that its records are stored then counts for nothing.
    pub(super) may_have_lost_next: bool,
    /// Sorted.
    pub(super) hosts: Vec<HostId>,
    /// The spans that came through an exporter, by their visit, hash and identity.
    marks: HashSet<(VisitId, u64, Option<SpanIdentity>)>,
    /// For each unfinished visit and its pool, how many more of its spans are stored than have arrived again.
    spans_ahead: HashMap<(VisitId, u32), u32>,
}

impl Base {
    pub(super) fn has_host(&self, host: HostId) -> bool {
        self.hosts.binary_search(&host).is_ok()
    }

    pub(super) fn are_visits_whole(&self) -> bool {
        self.spans_ahead.is_empty()
    }

    /// Counts a group of spans that has arrived from a pool, and returns whether the base has as many of its visit. A
    /// host that calls a piece a repeat may know of a revision that the store no longer has.
    pub(super) fn reaches(&mut self, visit: VisitId, epoch_tag: u32, spans: u32) -> bool {
        let Some(ahead) = self.spans_ahead.get_mut(&(visit, epoch_tag)) else { return false };
        std::mem::replace(ahead, ahead.saturating_sub(spans)) >= spans
    }

    /// The spans of a group that are neither in a visit that is `whole` already, nor in the base.
    pub(super) fn unstored<'a>(
        base: Option<&Self>,
        whole: &[VisitId],
        visit: VisitId,
        (head, bytes): (GroupHead, &'a [u8]),
    ) -> Option<(GroupHead, Cow<'a, [u8]>)> {
        if whole.binary_search(&visit).is_ok() {
            return None;
        }
        let Some(marks) = base.map(|base| &base.marks).filter(|marks| !marks.is_empty()) else {
            return Some((head, bytes.into()));
        };
        // A mark is the hash of a span as OTLP, so a resent span is known under any template.
        let (group, mut bytes, mut count) = (head.to_otlp(bytes), Vec::new(), 0);
        let identifier = Identifier::new(&group.source);
        // A copy with other bytes is stored again, and readers leave it out.
        let is_stored = |span: &[u8]| {
            let hash = mark_hash(kind::SPAN, span);
            [Some(identifier.identify(span)), None].into_iter().any(|identity| marks.contains(&(visit, hash, identity)))
        };
        for (number, span) in Fields::new(&group.bytes) {
            if !matches!(span, Value::Bytes(span) if is_stored(span)) {
                proto::write_field(&mut bytes, number, span);
                count += 1;
            }
        }
        (count > 0).then(|| (GroupHead { origin: group.source, count, size: bytes.len() as u32 }, bytes.into()))
    }
}

impl Collection {
    pub(crate) fn base_revision(&self) -> u32 {
        self.base.as_ref().map_or(0, |base| base.revision)
    }

    pub(super) fn stored_gaps(&self) -> &[Gap] {
        self.base.as_ref().map_or(&[], |base| &base.gaps)
    }

    /// Builds on a stored revision. Returns false if no later one can be made.
    pub(crate) fn build_on(&mut self, prior: Prior, shared: &mut Shared) -> bool {
        self.read_pieces();
        let (mut stored, mut head, mut is_too_large) = (Facts::default(), None, false);
        // A later skeleton can take the unreadable one's place in the chain, so only the gap remembers it.
        let mut lacks_facts = prior.gaps.iter().any(|gap| gap.detail == super::seal::UNREAD_PROOF);
        for (layer, skeleton) in Prior::chain(prior.revision).zip(&prior.skeletons) {
            let (its_head, facts) = Head::decode(skeleton).unzip();
            is_too_large |= matches!(facts, Some(None));
            head = head.or(its_head.filter(|_| layer == prior.revision));
            match facts.flatten() {
                Some(facts) => {
                    stored.add_layer(layer, facts.clone());
                    self.evidence.facts.add_layer(layer, facts);
                }
                None => lacks_facts = true,
            }
        }
        stored.tidy();
        let mut base = Base {
            revision: prior.revision,
            class: prior.triggers.iter().map(|note| note.class).fold(Class::Slow, Class::max),
            bytes: 0,
            weight: stored.weight(),
            unread_spans: if is_too_large || !lacks_facts {
                0
            } else {
                prior.headline.spans.saturating_sub(stored.spans())
            },
            headline: prior.headline,
            gaps: prior.gaps,
            as_of: shared.now - millis(prior.age_ms),
            as_of_unix_us: head.as_ref().map_or(0, |head| head.as_of_unix_us),
            changed_at: shared.now - millis(prior.age_ms),
            search: None,
            heeded: 0,
            stray_leads: Vec::new(),
            lacks_facts,
            may_have_lost_next: prior.may_have_lost_next,
            hosts: stored.hosts().into_vec(),
            marks: stored
                .marks
                .iter()
                .filter(|mark| mark.span != 0)
                .map(|mark| (mark.visit, mark.hash, mark.identity))
                .collect(),
            spans_ahead: HashMap::default(),
        };
        self.leave_out_stored(&stored, &mut base, shared);
        // No origin counts a trigger with this ID as the one that stored the trace.
        let id = TriggerId { host: HostId::API, epoch: Epoch::default(), sequence: 0 };
        let first = head.as_ref().map_or(Trigger::new(id, base.class, 0, 0), |head| head.first);
        self.triggers.build_on(first, prior.triggers);
        self.triggers.keep_links(head.iter().flat_map(|head| head.links.iter().copied()));
        self.triggers.count_on(prior.trigger_count);
        self.history.is_recheck |= base.gaps.iter().any(super::seal::may_close);
        // A seal that lost its race has kept its deadline through the winner, so the next gets a last call of its own.
        self.phase.cancel_last_call();
        self.evidence.weight = base.weight;
        let is_closed = head.as_ref().is_some_and(|head| head.is_closed);
        let leads = head.map(|head| self.take_head(head, &mut base, prior.age_ms, shared)).unwrap_or_default();
        if let Some(search) = base.search.as_mut().filter(|_| !prior.ruled.is_empty()) {
            super::filing::heed(search, &prior.ruled);
            base.heeded = prior.ruled_through;
        }
        self.base = Some(Box::new(base));
        self.take_leads(leads, shared);
        !is_closed
    }

    /// Drops the spans that have arrived again, and stops wanting the hosts whose pieces are stored.
    fn leave_out_stored(&mut self, stored: &Facts, base: &mut Base, shared: &mut Shared) {
        let whole = stored.whole_visits();
        let unfinished = stored.visits.iter().filter(|visit| whole.binary_search(&visit.id).is_err());
        base.spans_ahead.extend(unfinished.map(|visit| ((visit.id, visit.epoch_tag), visit.spans)));
        for arrived in self.evidence.facts.visits.iter().filter(|visit| visit.layer == FRESH) {
            base.reaches(arrived.id, arrived.epoch_tag, arrived.spans);
        }
        self.spool.sift(|visit, group| Base::unstored(Some(base), &whole, visit, group), shared);
        self.evidence.facts.tidy();
        self.evidence.whole = self.evidence.facts.whole_visits();
        for stream in self.walk.iter_mut().filter(|stream| base.has_host(stream.lead.host())) {
            stream.is_stored = true;
            stream.is_wanted &= stream.generation != 0 || stream.lead.unread().is_some();
            stream.lead.excuse_eviction();
        }
    }

    /// Carries on the leads that the stored revision left open.
    fn take_leads(&mut self, leads: Vec<Lead>, shared: &Shared) {
        for lead in leads {
            match shared.fleet.find(lead.host()) {
                Some(index) => {
                    let stream = self.stream(index, shared);
                    stream.lead.absorb(lead);
                    // Only a piece that comes after a claim answers it.
                    if lead.unread().is_some() {
                        stream.is_offering = true;
                        stream.make_due();
                    }
                }
                None => self.base.iter_mut().for_each(|base| base.stray_leads.push(lead)),
            }
        }
    }

    /// Moves the head's moments onto this coordinator's clock, erring early, and returns its leads.
    fn take_head(&mut self, head: Head, base: &mut Base, age_ms: u64, shared: &Shared) -> Vec<Lead> {
        // The store dates a revision by its commit, which an outage can put long after its seal.
        let committed_at = shared.now - millis(age_ms);
        let sealed_unix_ms = shared.store_step.earliest(head.sealed_unix_ms);
        let sealed_at = match head.sealer == self.attempt.sealer {
            true => head.sealed_at,
            false => committed_at.min(shared.store_clock.earliest(sealed_unix_ms, shared.now).instant()),
        };
        let moved = |moment: Instant| if moment <= LONG_AGO { moment } else { moment + (sealed_at - head.sealed_at) };
        (self.dates.born_at, self.dates.changed_at) =
            (self.dates.born_at.min(Earliest(moved(head.born_at))), moved(head.changed_at));
        (base.bytes, base.as_of, base.changed_at) = (head.bytes, moved(head.as_of), self.dates.changed_at);
        base.search = head.search.map(|search| Search {
            since: Since { lost: moved(search.since.lost), forgot: moved(search.since.forgot) },
            until: moved(search.until),
            ..search
        });
        self.evidence.digest.merged().merge(head.digest);
        self.evidence.digest.add(&head.pieces);
        // Each later revision would otherwise store these pieces once more, with their repeats.
        self.evidence.digest.merged();
        head.leads
    }
}

#[test]
fn golden_skeleton() {
    backtrail_golden::versioned::<Head>("skeleton");
}
