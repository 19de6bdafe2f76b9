//! Which coordinators have dealt with each recent goodbye. An heir that did not hear it doubts the seals of the others.

use backtrail_model::HostId;
use backtrail_wire::store::SettledGoodbye;

use super::{Fleet, Host};

impl Host {
    /// Whether the pool is one of the host's, and has not reported since.
    fn stands_by(&self, goodbye: &SettledGoodbye) -> bool {
        self.pools().any(|(epoch, status)| epoch == goodbye.epoch && status.sequence <= goodbye.status_sequence)
    }
}

impl Fleet {
    pub(super) fn settle_goodbye(&mut self, settled: &SettledGoodbye) {
        let Some(host) = self.hosts.get_mut(&settled.host).filter(|host| host.stands_by(settled)) else { return };
        let mut goodbyes = std::mem::take(&mut host.goodbyes_unix_ms);
        goodbyes.retain(|(known, _)| host.stands_by(known));
        match goodbyes.iter_mut().find(|(known, _)| known.epoch == settled.epoch) {
            Some((SettledGoodbye { sealers, .. }, _)) => {
                sealers.extend(&settled.sealers);
                sealers.sort_unstable();
                sealers.dedup();
            }
            None => goodbyes.push((settled.clone(), self.synced_unix_ms)),
        }
        host.goodbyes_unix_ms = goodbyes;
    }

    /// The goodbyes that can concern an heir, each with its time of day.
    pub(super) fn goodbyes_unix_ms(&self) -> Vec<(SettledGoodbye, u64)> {
        let of_host = |(&id, host): (&HostId, &Host)| {
            let mut all = Vec::from_iter(host.goodbyes_unix_ms.iter().filter(|(it, _)| host.stands_by(it)).cloned());
            let epoch = host.info.epoch;
            if host.has_said_goodbye(&self.books) && all.iter().all(|(goodbye, _)| goodbye.epoch != epoch) {
                let unix_ms = host.heard_unix_ms(self.clock_ms, self.synced_unix_ms);
                all.push((SettledGoodbye { host: id, epoch, ..SettledGoodbye::default() }, unix_ms));
            }
            all
        };
        let since_unix_ms = self.inherited_since_unix_ms();
        self.hosts.iter().flat_map(of_host).filter(|&(_, unix_ms)| unix_ms >= since_unix_ms).collect()
    }
}

#[test]
fn an_heir_is_told_who_has_settled_a_goodbye_until_its_pool_is_back() {
    use backtrail_model::{Epoch, HostInfo, HostStatus};
    use backtrail_wire::store::{HostReport, Sync};

    let (mut fleet, host, epoch) = (Fleet::default(), HostId::of("host"), Epoch(1));
    let mut sync = |sync: Sync| {
        fleet.sync(&sync, 1_000);
        Vec::from_iter(fleet.goodbyes_unix_ms().into_iter().map(|(goodbye, _)| goodbye.sealers))
    };
    let join = |epoch, sequence| {
        let status = HostStatus { sequence, ..HostStatus::default() };
        let statuses = vec![HostReport { host, epoch, status, open: <_>::default(), unix_ms: 0 }];
        Sync { registered: vec![HostInfo { name: "host".into(), epoch, ..<_>::default() }], statuses, ..<_>::default() }
    };
    let settle = |status_sequence, sealer| Sync {
        settled_goodbyes: vec![SettledGoodbye { host, epoch, status_sequence, sealers: vec![sealer] }],
        ..Sync::default()
    };
    for sequence in [5, 6] {
        assert!(sync(join(epoch, sequence)).is_empty());
        assert_eq!(sync(Sync { departed: vec![host], ..settle(sequence - 1, 7) }), [[0; 0]]);
        sync(settle(sequence, 8));
        assert_eq!(sync(settle(sequence, 9)), [[8, 9]]);
    }
    assert_eq!(sync(join(Epoch(2), 1)), [[8, 9]]);
}
