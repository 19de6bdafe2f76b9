//! The scripted store's answers. Its revisions are in [`crate::shard`].

use backtrail_model::tier::RELIEVED_AFTER_MS;
use backtrail_model::{HostInfo, RefusalReason, RosterEntry};
use backtrail_wire::routes::LessonPage;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest, Synced};

use super::Rig;

impl Rig {
    /// Takes every registration as it comes, so that only the coordinator's own care keeps the roster right.
    fn register(&mut self, info: HostInfo) {
        match self.roster.iter_mut().find(|entry| entry.info.name == info.name) {
            Some(entry) if entry.lost_epochs.contains(&info.epoch) => return,
            Some(entry) if entry.is_declared => *entry = RosterEntry { info, ..RosterEntry::default() },
            Some(entry) => {
                entry.lost_epochs.extend(Some(entry.info.epoch).filter(|&epoch| epoch != info.epoch));
                entry.info = info;
            }
            None => self.roster.push(RosterEntry { info, ..RosterEntry::default() }),
        }
        self.roster_version += 1;
    }

    pub fn store(&mut self, request: StoreRequest) {
        if let (StoreRequest::Seal(_), Some(held)) = (&request, &mut self.held_seals) {
            return held.push(request);
        }
        if let (StoreRequest::Rule(_), Some(held)) = (&request, &mut self.shard.held_decrees) {
            return held.push(request);
        }
        let reply = match request {
            StoreRequest::Seal(seal) if self.is_store_full && !seal.is_correction => {
                StoreReply::Seal { attempt: seal.attempt, result: SealResult::Refused(RefusalReason::StoreFull) }
            }
            StoreRequest::Seal(seal) => StoreReply::Seal { attempt: seal.attempt, result: self.commit(&seal) },
            StoreRequest::Rule(decree) => {
                self.rule(&decree);
                StoreReply::Ruled(decree.serial)
            }
            StoreRequest::Chunk(chunk) => {
                StoreReply::Chunk { attempt: chunk.attempt, index: chunk.index, result: Ok(()) }
            }
            StoreRequest::Prior { ticket, trace } if self.lost_traces.contains(&trace) => StoreReply::PriorLost(ticket),
            StoreRequest::Prior { ticket, .. } if self.shard.waits_for_bucket => StoreReply::PriorLater(ticket),
            StoreRequest::Prior { ticket, .. } => {
                self.prior_reads += 1;
                StoreReply::Prior { ticket, prior: self.prior().map(Box::new) }
            }
            StoreRequest::Sync(sync) if let Some((fleet, dispatcher)) = &mut self.real_fleet => {
                let unix_ms = self.now_ms + self.store_ahead_ms;
                fleet.sync(&sync, unix_ms);
                self.store_past.observe(self.now_ms as i64 * 1000, unix_ms * 1000, std::time::Duration::from_hours(72));
                let clock_step = fleet.clock_step(&self.store_past);
                StoreReply::Sync(Box::new(Synced { clock_step, ..dispatcher.answer(fleet, &sync, self.now_ms) }))
            }
            StoreRequest::Sync(sync) => {
                self.watched_rounds.retain(|sealer, _| self.now_ms < self.last_syncs_ms[sealer] + RELIEVED_AFTER_MS);
                self.watched_rounds.insert(sync.vitals.sealer, sync.vitals.watched_rounds);
                self.last_syncs_ms.insert(sync.vitals.sealer, self.now_ms);
                self.manual.take_if(|_| !sync.manual_outcomes.is_empty());
                sync.registered.into_iter().for_each(|info| self.register(info));
                self.lessons.extend(sync.lessons);
                self.settled_goodbyes.extend(sync.settled_goodbyes.into_iter().map(|it| (it, self.now_ms)));
                self.unregistered_pools.extend(sync.unregistered_pools.iter().map(|&(_, epoch)| epoch));
                self.reports.extend(sync.statuses);
                self.refusals.extend(sync.refusals);
                let roster =
                    (sync.roster_version != self.roster_version).then(|| (self.roster_version, self.roster.clone()));
                StoreReply::Sync(Box::new(Synced {
                    thresholds: Default::default(),
                    named: Vec::new(),
                    late_stays: Vec::new(),
                    running: Vec::new(),
                    rules: None,
                    clock_step: Default::default(),
                    watched_rounds: self.watched_rounds.clone().into_iter().collect(),
                    lessons: LessonPage {
                        lessons: self.lessons[sync.vitals.lessons_read as usize..].into(),
                        read_version: self.lessons.len() as u64,
                    },
                    is_behind_with_refusals: self.is_behind_with_refusals,
                    unix_ms: self.now_ms,
                    roster,
                    manual: self.manual.iter().cloned().collect(),
                    tier: self.tier.clone(),
                    cluster_version: self.cluster_version,
                    succession: self.succession.clone(),
                    rejoined: sync.departed.into_iter().filter(|_| self.are_goodbyes_stale).collect(),
                }))
            }
            StoreRequest::Watched { during_unix_us, .. } => StoreReply::Watched(self.watched(during_unix_us)),
            StoreRequest::Pending { pending, .. } => return self.pending = pending,
        };
        self.core.handle_store(self.now(), reply);
    }
}
