//! What the fleet's group has applied, and its snapshot.
//!
//! A snapshot is a list of parts. A release ignores the parts after those that it knows, so a new one needs no cluster version.

use std::io;

use backtrail_model::version::Version;
use serde::de::DeserializeOwned;

use super::reigns::Reigns;
use crate::fleet::{Fleet, Thresholds};
use crate::layout::{FormerLayout, Layout, UnzonedLayout};

#[derive(Default)]
pub struct FleetState {
    pub fleet: Fleet,
    pub thresholds: Thresholds,
    pub(super) layout: Option<Layout>,
    /// The latest of any entry that was applied. A snapshot in this version keeps every field that those held.
    pub(super) version: Version,
    /// The secret of [endorsements](super::endorsement).
    pub(super) memo_key: Option<[u8; 32]>,
}

impl FleetState {
    pub(super) fn encode(&self, reigns: &Reigns) -> Vec<u8> {
        let (Self { fleet, layout, thresholds, version, memo_key }, former, unzoned) =
            (self, None::<FormerLayout>, None::<UnzonedLayout>);
        let parts = (fleet, former, &fleet.books, unzoned, &fleet.books.unnamed, layout, &fleet.inventory, thresholds);
        let parts = (parts, &fleet.certificates, fleet.books.lost_traces, reigns);
        let parts = (parts, &fleet.books.unaccounted, memo_key, &fleet.rules);
        version.stamp(&parts).expect("the state holds only what its entries held")
    }

    /// Snapshots from before version 0.4.0 end before the books, and later ones may end after any further part.
    pub(super) fn decode(bytes: &[u8]) -> io::Result<(Self, Reigns)> {
        let (version, parts) = Version::unstamp(bytes).map_err(io::Error::other)?;
        let read = || -> postcard::Result<(Self, Reigns)> {
            let ((mut fleet, former), mut rest) = postcard::take_from_bytes::<(Fleet, Option<FormerLayout>)>(parts)?;
            fleet.books = next_part(&mut rest)?;
            let unzoned: Option<UnzonedLayout> = next_part(&mut rest)?;
            fleet.books.unnamed = next_part(&mut rest)?;
            let layout: Option<Layout> = next_part(&mut rest)?;
            fleet.inventory = next_part(&mut rest)?;
            let thresholds = next_part(&mut rest)?;
            fleet.certificates = next_part(&mut rest)?;
            fleet.books.lost_traces = next_part(&mut rest)?;
            let layout = layout.or(unzoned.map(Layout::from)).or(former.map(Layout::from));
            let reigns = next_part(&mut rest)?;
            fleet.books.unaccounted = next_part(&mut rest)?;
            let memo_key = next_part(&mut rest)?;
            fleet.rules = next_part(&mut rest)?;
            Ok((Self { fleet, thresholds, layout, version: version.max(Version::FIRST), memo_key }, reigns))
        };
        version.scope(read).map_err(io::Error::other)
    }
}

/// The default, if the snapshot has ended.
fn next_part<T: DeserializeOwned + Default>(rest: &mut &[u8]) -> postcard::Result<T> {
    if rest.is_empty() {
        return Ok(T::default());
    }
    let (part, after) = postcard::take_from_bytes(rest)?;
    *rest = after;
    Ok(part)
}

#[test]
fn a_snapshot_keeps_what_an_operator_has_declared() {
    let mut state = FleetState::default();
    state.fleet.declare(crate::fleet::Declaration::Inventory(["a".into()].into()), 0);
    state.fleet.declare(crate::fleet::Declaration::RosterInDoubt, 0);
    state.fleet.books.unaccounted.note_entry(false, 1);
    let change = backtrail_model::fleet_rules::RulesChange { replaces: 0, text: "redact = ['a']".into() };
    state.fleet.declare(crate::fleet::Declaration::Rules(change), 0);
    state.memo_key = Some([7; _]);
    let (kept, _) = FleetState::decode(&state.encode(&Reigns::default())).unwrap();
    assert_eq!((kept.fleet, kept.memo_key), (state.fleet, state.memo_key));
}

#[test]
fn lost_traces_stay_counted_before_the_cluster_version_is_raised() {
    let mut state = FleetState { version: Version::FIRST, ..FleetState::default() };
    state.fleet.books.lost_traces = [1; _];
    let (kept, _) = FleetState::decode(&state.encode(&Reigns::default())).unwrap();
    assert_eq!((kept.version, kept.fleet.view(0).lost_traces), (Version::FIRST, [1; _]));
}

#[test]
fn golden_reigns() {
    backtrail_golden::fixed::<Reigns>("fleet-reigns");
}
