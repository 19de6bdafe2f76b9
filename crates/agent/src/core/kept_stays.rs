//! The [stays](backtrail_wire::stays) that this agent keeps for coordinators, until the store has them.

use std::collections::BTreeMap;

use backtrail_model::HostId;
use backtrail_model::version::Version;
use backtrail_wire::link::ToCoordinator;
use backtrail_wire::stays::{KeptStay, REMEMBERED_MS};
use serde::{Deserialize, Serialize};

use super::{Agent, Now};

#[derive(Debug, Default)]
pub struct KeptStays {
    all: BTreeMap<HostId, KeptStay>,
    is_unsaved: bool,
}

/// With the clocks at which it was saved, since the next agent may run after a reboot.
#[derive(Serialize, Deserialize)]
struct SavedStays {
    key_check: u64,
    boot: u64,
    boot_ms: u64,
    unix_us: u64,
    stays: Vec<KeptStay>,
}

impl KeptStays {
    /// Returns the stay if its host or its state is news.
    fn keep(&mut self, stay: KeptStay) -> Option<KeptStay> {
        let id = HostId::of(&stay.info.name);
        if self.all.len() >= KeptStay::MOST && !self.all.contains_key(&id) {
            return None;
        }
        let known = self.all.get(&id);
        let began_at_ms = known.map_or(stay.began_at_ms, |known| known.began_at_ms.min(stay.began_at_ms));
        let later = known.filter(|known| known.seen_at_ms > stay.seen_at_ms).cloned().unwrap_or(stay);
        let is_news = known.is_none_or(|known| (&known.info, known.has_left) != (&later.info, later.has_left));
        self.all.insert(id, KeptStay { began_at_ms, ..later });
        self.is_unsaved = true;
        is_news.then(|| self.all[&id].clone())
    }

    pub fn forget(&mut self, id: HostId) {
        self.is_unsaved |= self.all.remove(&id).is_some();
    }

    /// What a new link is told.
    pub fn message(&mut self, now_ms: u64) -> Option<ToCoordinator> {
        self.all.retain(|_, stay| (now_ms as i64).saturating_sub(stay.began_at_ms) < REMEMBERED_MS as i64);
        (!self.all.is_empty()).then(|| ToCoordinator::Stays(self.all.values().cloned().collect()))
    }
}

impl Agent {
    /// Another coordinator may reach the store though this one does not, so all hear of the stay.
    pub(super) fn keep_stay(&mut self, from: usize, stay: KeptStay) {
        let Some(stay) = self.reports.stays.keep(stay) else { return };
        let others = self.links.iter_mut().enumerate().filter(|(place, link)| link.up && *place != from);
        others.for_each(|(_, link)| link.out.push(ToCoordinator::Stays(vec![stay.clone()])));
    }

    /// The bytes to give [`Self::restore_stays`] after a restart, if they have changed.
    pub fn take_unsaved_stays(&mut self) -> Option<Vec<u8>> {
        let KeptStays { all, is_unsaved } = &mut self.reports.stays;
        let stays = std::mem::take(is_unsaved).then(|| all.values().cloned().collect())?;
        let (key_check, boot) = (self.settings.key.check(), self.settings.boot);
        Version::NEWEST
            .stamp(&SavedStays { key_check, boot, boot_ms: self.now.ms, unix_us: self.now.unix_us, stays })
            .ok()
    }

    /// Call it before any link is up. Bytes that are damaged or another cluster's are ignored.
    pub fn restore_stays(&mut self, bytes: &[u8], now: Now) {
        let read = |(version, bytes): (Version, _)| version.scope(|| postcard::from_bytes::<SavedStays>(bytes)).ok();
        let saved = Version::unstamp(bytes).ok().and_then(read);
        let Some(saved) = saved.filter(|saved| saved.key_check == self.settings.key.check()) else { return };
        let shift_ms = match saved.boot == self.settings.boot && saved.boot_ms <= now.ms {
            true => 0,
            false => {
                let since_ms = (now.unix_us.saturating_sub(saved.unix_us) / 1000).max(now.ms);
                (now.ms as i64).saturating_sub_unsigned(since_ms).saturating_sub_unsigned(saved.boot_ms)
            }
        };
        for mut stay in saved.stays {
            stay.began_at_ms = stay.began_at_ms.saturating_add(shift_ms);
            stay.seen_at_ms = stay.seen_at_ms.saturating_add(shift_ms);
            self.reports.stays.keep(stay);
        }
        self.reports.stays.is_unsaved = false;
    }
}

#[test]
fn golden_saved_stays() {
    backtrail_golden::versioned::<SavedStays>("saved-stays");
}
