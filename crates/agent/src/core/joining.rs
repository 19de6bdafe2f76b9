//! What the agent knows of joins that the store may lack: its own, and those of the hosts that it keeps for coordinators.

use std::collections::BTreeMap;

use backtrail_model::{HostId, HostInfo};
use backtrail_wire::link::{Hello, Newcomer};

#[derive(Debug, Default)]
pub struct Joining {
    welcomed_ms: Option<u64>,
    listed_ms: Option<u64>,
    newcomers: BTreeMap<HostId, HostInfo>,
}

impl Joining {
    pub fn note_welcome(&mut self, now_ms: u64) {
        self.welcomed_ms.get_or_insert(now_ms);
    }

    /// The store has this pool.
    pub fn note_listed(&mut self, now_ms: u64) {
        self.listed_ms.get_or_insert(now_ms);
    }

    pub fn take(&mut self, news: Newcomer) {
        match news {
            Newcomer::Keep(info) => {
                let id = HostId::of(&info.name);
                if self.newcomers.len() < Newcomer::MOST_KEPT || self.newcomers.contains_key(&id) {
                    self.newcomers.insert(id, *info);
                }
            }
            Newcomer::Forget(id) => _ = self.newcomers.remove(&id),
        }
    }

    pub fn added_to(&self, hello: Hello, now_ms: u64) -> Hello {
        let unlisted_ms = self.welcomed_ms.map(|since_ms| since_ms..self.listed_ms.unwrap_or(now_ms).max(since_ms));
        Hello { unlisted_ms, newcomers: Some(self.newcomers.values().cloned().collect()), ..hello }
    }
}

#[test]
fn a_hello_tells_how_long_the_store_lacked_the_pool_and_which_hosts_it_may_still_lack() {
    let (mut joining, info) = (Joining::default(), HostInfo { name: "new".into(), ..HostInfo::default() });
    let told = |joining: &Joining| {
        let Hello { unlisted_ms, newcomers, .. } = joining.added_to(Hello::default(), 90);
        (unlisted_ms, newcomers)
    };
    assert_eq!(told(&joining), (None, Some(vec![])));
    [10, 20].into_iter().for_each(|ms| joining.note_welcome(ms));
    joining.take(Newcomer::Keep(Box::new(info.clone())));
    assert_eq!(told(&joining), (Some(10..90), Some(vec![info])));
    [30, 40].into_iter().for_each(|ms| joining.note_listed(ms));
    joining.take(Newcomer::Forget(HostId::of("new")));
    assert_eq!(told(&joining), (Some(10..30), Some(vec![])));
}
