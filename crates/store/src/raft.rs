//! The types with which the Raft library is used.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io};

use backtrail_model::TraceId;
use backtrail_model::ruling::Decree;
use backtrail_model::version::Version;
pub use backtrail_store_client::{Group, node_id};
use backtrail_wire::store::Sync;
use bytes::Bytes;
use openraft::{BasicNode, EntryPayload, alias};
use serde::{Deserialize, Serialize};

use crate::fleet::{Claims, Filed, FormerSync, Tally};
use crate::generation::Generation;
use crate::layout::{FormerLayout, Layout, UnzonedLayout};
use crate::placement::Body;
use crate::shard::Horizon;

openraft::declare_raft_types!(pub Types: D = Command, R = ());

pub type Entry = alias::EntryOf<Types>;
pub type Leader = alias::CommittedLeaderIdOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Membership = alias::StoredMembershipOf<Types>;
pub type Vote = alias::VoteOf<Types>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// The time that the store nodes agreed on, or zero for an entry that needs no date.
    pub unix_us: u64,
    /// A [`Note`], [stamped](Version::stamp) with a version that every replica knows. No replica skips any part of it.
    pub note: Bytes,
    pub pack: Bytes,
}

impl Command {
    /// A command whose bytes are the same whichever release makes it. The note must be one that 0.6.0 has.
    pub fn new(note: &Note, pack: Bytes, unix_us: u64) -> Self {
        Self::in_version(Version::FIRST, note, pack, unix_us).expect("the first version has the note")
    }

    /// `None` if the note needs a later version.
    pub fn in_version(version: Version, note: &Note, pack: Bytes, unix_us: u64) -> Option<Self> {
        Some(Self { unix_us, note: version.stamp(note).ok()?.into(), pack })
    }

    pub fn version(&self) -> Version {
        Version::unstamp(&self.note).map_or_else(|too_new| too_new.0, |(version, _)| version)
    }

    pub fn read_note(&self) -> io::Result<Note> {
        let (version, note) = Version::unstamp(&self.note).map_err(io::Error::other)?;
        version.scope(|| postcard::from_bytes(note)).map_err(io::Error::other)
    }

    /// Whether its note is of the same variant. Nothing more is decoded.
    pub fn is_like(&self, note: &Note) -> bool {
        Version::unstamp(&self.note).is_ok_and(|(_, own)| own.first() == crate::encode(note).first())
    }

    pub fn is_lost(&self) -> bool {
        self.is_like(&Note::Lost)
    }

    pub fn is_decree(&self) -> bool {
        self.pack.is_empty() && self.is_like(&Note::Decree(Box::default(), 0))
    }

    pub fn of(entry: &Entry) -> Option<&Self> {
        if let EntryPayload::Normal(command) = &entry.payload { Some(command) } else { None }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} + {} bytes", self.note.len(), self.pack.len())
    }
}

/// What a command does. Syncs, triggers, tallies and layouts go to the fleet's group, and the rest to a shard. Logs hold
/// each variant by its place in this list, so a new one goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The places of the pack's entries that are written. The others lost, were refused or are repeats.
    Written(Vec<u32>),
    Forwarded(u64),
    FormerSync(Box<FormerSync>),
    /// As versions before 0.4.0 wrote a trigger.
    FormerTrigger {
        trace: TraceId,
        sequence: u64,
    },
    /// As versions before 0.5.0 wrote a layout.
    FormerLayout(FormerLayout),
    Expire(Horizon),
    /// The pack belongs to another shard, and is only kept here.
    Body,
    /// As `Written`, for a pack of which the entry has only the head.
    WrittenHead(Vec<u32>, Body),
    Sync(Box<Sync>),
    Tally(Box<Tally>),
    Trigger {
        trace: TraceId,
        sequence: u64,
        related: Vec<TraceId>,
    },
    /// All the refusals of these traces, which are not stored.
    Refusals(BTreeMap<TraceId, Filed>),
    RemoveHost(backtrail_model::HostId),
    /// Stands in for an entry that was damaged on every replica, and may have held traces.
    Lost,
    /// As 0.5.0 wrote a layout.
    UnzonedLayout(UnzonedLayout),
    /// The group was founded anew at this entry's date, and may have lost entries from before it.
    Refounded,
    /// The commits of these claims were lost before they were counted.
    Grant(Claims),
    /// The head at this position has lost its body, and counts as never written.
    Void(u64),
    /// The leader's queue has dropped refusals that their shards had not taken.
    RefusalsDropped,
    Layout(Layout),
    Declare(backtrail_api::Declaration),
    Thresholds(Vec<backtrail_model::SavedThreshold>),
    /// With a position that all the seals which it names come after.
    Decree(Box<Decree>, u64),
    Keep(Box<backtrail_wire::inquiry::Keep>),
    Certify {
        issued: Box<backtrail_node::Issued>,
        /// The key that holds the name, if the leader knows it to be revoked.
        revoked: Option<String>,
    },
    /// The secret with which the store endorses memos. The first counts.
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    MemoKey([u8; 32]),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Moved(crate::replica::bucket::Moved),
    #[serde(serialize_with = "backtrail_model::version::Since::<12>::variant")]
    Mark((Vec<TraceId>, backtrail_archive::Mark)),
}

pub fn membership_of(entry: &Entry) -> Option<Membership> {
    let EntryPayload::Membership(nodes) = &entry.payload else { return None };
    Some(Membership::new(Some(entry.log_id), nodes.clone()))
}

/// About the memory that an entry takes.
pub fn entry_len(entry: &Entry) -> usize {
    256 + Command::of(entry).map_or(0, |command| command.note.len() + command.pack.len())
}

/// An entry that makes these nodes the whole group, and its voters.
pub fn founding_entry(log_id: LogId, addresses: &[String]) -> Entry {
    let nodes: BTreeMap<_, _> = addresses.iter().map(|address| (node_id(address), BasicNode::new(address))).collect();
    let voters: BTreeSet<u64> = nodes.keys().copied().collect();
    let membership = openraft::Membership::new(vec![voters], nodes).expect("every voter is a node");
    Entry { log_id, payload: EntryPayload::Membership(membership) }
}

/// The entries with which these nodes found a group anew, from `first` on. They note that earlier entries may be lost. For the
/// fleet's group those may have named hosts, so its roster is in doubt until an operator confirms it.
pub fn refounding_entries(first: LogId, addresses: &[String], is_fleet: bool, unix_us: u64) -> Vec<Entry> {
    let doubt = is_fleet.then_some(Note::Declare(backtrail_api::Declaration::RosterInDoubt));
    let notes = [Note::Refounded].into_iter().chain(doubt).zip(first.index + 1..);
    let notes = notes.map(|(note, index)| note_entry(LogId { index, ..first }, Version::FIRST, &note, unix_us));
    [founding_entry(first, addresses)].into_iter().chain(notes).collect()
}

pub fn note_entry(log_id: LogId, version: Version, note: &Note, unix_us: u64) -> Entry {
    let command = Command::in_version(version, note, Bytes::new(), unix_us).expect("the version has the note");
    Entry { log_id, payload: EntryPayload::Normal(command) }
}

pub fn log_id(term: u64, node_id: u64, index: u64) -> LogId {
    LogId::new(Leader { term, node_id }, index)
}

pub fn body_id(body: Body) -> LogId {
    log_id(body.term, body.leader, body.position)
}

pub fn generation_of(id: Option<LogId>) -> Generation {
    id.map(|id| Generation::of(id.leader_id.term)).unwrap_or_default()
}

#[test]
fn a_body_is_stored_as_it_was_with_a_log_id() {
    let body = Body { shard: 1, term: 2, leader: 3, position: 4, unix_us: 5 };
    assert_eq!(crate::encode(&body), crate::encode(&(1_u32, body_id(body), 5_u64)));
}
