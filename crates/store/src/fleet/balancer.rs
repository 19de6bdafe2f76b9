//! Keeps the table of coordinators. One has its whole weight while it is in touch, and otherwise none.
//!
//! Load changes no weight: a coordinator that is short of time [tells its agents](backtrail_wire::link::Shares).

use std::collections::BTreeMap;
use std::sync::Arc;

use backtrail_model::tier::{FULL_WEIGHT, Identity, Tier};
use backtrail_wire::store::Vitals;

/// A coordinator syncs every 200 to 325 ms.
const SYNC_MS: u64 = 400;
/// The table is reviewed about once for each sync.
const ROUND_MS: u64 = 250;
/// A coordinator that has not synced for this long is out of touch.
const UNHEARD_MS: u64 = 2_400;
/// A coordinator owns nothing until it hears this share of the hosts that its best peer does. Each host that it lacks
/// would be missing from its traces. A tenth leaves room for agents that are restarting.
const REACH: f64 = 0.9;
/// Coordinators notice one host's death within this time of each other. In a small fleet that host is over a tenth.
const NOTICED_MS: u64 = 1_000;
/// A coordinator that has stopped syncing stays listed for this long, so that agents keep dialling it while it restarts.
const LISTED_MS: u64 = 60_000;
/// Agents keep a link to each. It is far more than any fleet needs, and bounds the table.
const MOST_MEMBERS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Balancer {
    /// The time for which coordinators have been syncing. A pause of this node makes none of them late.
    clock_ms: u64,
    synced_ms: u64,
    round_ms: u64,
    /// Another leader's table stands until then, by when every coordinator has told this one of its hosts.
    adopted_until_ms: u64,
    members: BTreeMap<Identity, Member>,
    tier: Arc<Tier>,
}

#[derive(Clone, Debug, Default)]
struct Member {
    hosts: u32,
    delay_ms: u32,
    heard_ms: u64,
    /// Until then it is credited with one of the hosts that it has just lost, which its peers may be about to lose too.
    credited_until_ms: u64,
}

impl Balancer {
    /// Takes a coordinator's report, and returns the table. `now_ms` is on any steady clock.
    pub(super) fn weigh(&mut self, vitals: &Vitals, now_ms: u64, unix_ms: u64) -> Arc<Tier> {
        self.clock_ms += now_ms.saturating_sub(std::mem::replace(&mut self.synced_ms, now_ms)).min(SYNC_MS);
        if vitals.tier.version > self.tier.version {
            self.adopt(vitals);
        }
        let (clock_ms, is_new) = (self.clock_ms, !self.members.contains_key(&vitals.identity));
        if is_new && self.members.len() >= MOST_MEMBERS {
            return self.tier.clone();
        }
        let member = self.members.entry(vitals.identity.clone()).or_default();
        let credited_until_ms =
            if vitals.hosts < member.hosts { clock_ms + NOTICED_MS } else { member.credited_until_ms };
        *member = Member { hosts: vitals.hosts, delay_ms: vitals.delay_ms, heard_ms: clock_ms, credited_until_ms };
        let is_due = clock_ms >= self.round_ms;
        if is_due {
            self.round_ms = clock_ms + ROUND_MS;
            self.members.retain(|_, member| clock_ms - member.heard_ms < LISTED_MS);
        }
        if (is_due || is_new) && clock_ms >= self.adopted_until_ms {
            self.publish(unix_ms);
        }
        self.tier.clone()
    }

    /// Carries on from another leader's table.
    fn adopt(&mut self, vitals: &Vitals) {
        let adopted = |(identity, weight): &(Identity, u8)| {
            let hosts = if *weight > 0 { vitals.hosts } else { 0 };
            (
                identity.clone(),
                Member { hosts, delay_ms: vitals.delay_ms, heard_ms: self.clock_ms, credited_until_ms: 0 },
            )
        };
        self.members = vitals.tier.members.iter().map(adopted).collect();
        (self.tier, self.adopted_until_ms) = (vitals.tier.clone(), self.clock_ms + SYNC_MS);
    }

    /// As [`RELIEVED_AFTER_MS`](backtrail_model::tier::RELIEVED_AFTER_MS) defines it.
    pub(super) fn is_in_touch(&self, identity: &Identity) -> bool {
        self.members.get(identity).filter(self.touch_test()).is_some()
    }

    fn touch_test(&self) -> impl Fn(&&Member) -> bool + Copy {
        // What a coordinator last said of its hosts is no measure for the others once it has gone quiet.
        let is_heard = |member: &&Member| self.clock_ms - member.heard_ms < UNHEARD_MS;
        // Nor is it once that one is far slower than the rest, since it then takes longer to find that a host has died.
        let mut delays_ms = Vec::from_iter(self.members.values().filter(is_heard).map(|member| member.delay_ms));
        delays_ms.sort_unstable();
        let usual_ms = delays_ms.get(delays_ms.len() / 2).copied().unwrap_or(0);
        let is_measure =
            |member: &&Member| is_heard(member) && member.delay_ms.saturating_sub(usual_ms) <= usual_ms / 2;
        let most_hosts = self.members.values().filter(is_measure).map(|member| member.hosts).max().unwrap_or(0);
        let hosts = |member: &Member| member.hosts.saturating_add((self.clock_ms < member.credited_until_ms).into());
        move |member| is_heard(member) && f64::from(hosts(member)) >= REACH * f64::from(most_hosts)
    }

    fn publish(&mut self, unix_ms: u64) {
        let may_own = self.touch_test();
        let weighed =
            |(identity, member): (&Identity, &Member)| (identity.clone(), FULL_WEIGHT * u8::from(may_own(&member)));
        let members = Vec::from_iter(self.members.iter().map(weighed));
        if members != self.tier.members {
            // The date puts it after the tables of earlier leaders, even those that no coordinator has shown to this one.
            self.tier = Arc::new(Tier { version: unix_ms.max(self.tier.version + 1), members });
        }
    }
}

#[cfg(test)]
mod tests;
