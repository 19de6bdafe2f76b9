//! The formats of the store's calls and files.

use backtrail_api::{Absence, BlindSpots, Fleet, Glance, Unavailable};
use backtrail_golden::{call, fixed, versioned};
use backtrail_model::ruling::{Filing, Ruling};
use backtrail_model::{PendingTrigger, Refusal, RefusedTriggers, StoredBy, ThresholdSummary, Watch};
use backtrail_pack::{Entry, Evidence, Outline};
use backtrail_wire::store::{Prior, SealResult, Synced, Watched};

use crate::delays::Delay;
use crate::disk::log::Base;
use crate::fleet::{Answer, Filed};
use crate::handshake::Testimony;
use crate::node::glance::Glances;
use crate::node::{Owner, TimeMemory};
use crate::protocol::{Appended, ReplicaStatus, Request, Status, Unread};
use crate::raft::Note;
use crate::shard::{History, Horizon, Placed};

#[test]
fn calls() {
    call::<Request>("store-request");
    fixed::<(PendingTrigger, RefusedTriggers, Refusal)>("store-request-lists");
    call::<Result<Status, Unavailable>>("store-status");
    fixed::<(Delay, ReplicaStatus)>("store-status-lists");
    call::<Synced>("synced");
    call::<(Prior, Unread)>("prior");
    call::<(SealResult, Watched, Appended)>("write-answers");
    call::<(History, Glances, Absence, BlindSpots)>("read-answers");
    call::<crate::backup::repair::Repaired>("repaired");
    fixed::<Glance>("glance");
    call::<(Fleet, ThresholdSummary, Answer)>("fleet-answers");
}

#[test]
fn files() {
    versioned::<Note>("raft-note");
    versioned::<Owner>("cluster-file");
    versioned::<(Entry, StoredBy, Watch, Filing, Outline)>("pack-head");
    versioned::<Evidence>("pack-evidence");
    fixed::<(Placed, Filed, Ruling)>("index-rows");
    fixed::<crate::replica::bucket::Moved>("moved");
    versioned::<crate::backup::published::Published>("published");
    fixed::<(Base, Horizon, Testimony, TimeMemory)>("small-files");
}
