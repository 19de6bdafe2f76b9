//! The stays that an agent keeps for coordinators.

use backtrail_model::HostInfo;
use backtrail_wire::stays::{KeptStay, REMEMBERED_MS};

use super::*;

fn stay(has_left: bool, seen_at_ms: i64, began_at_ms: i64) -> KeptStay {
    KeptStay { info: HostInfo { name: "new".into(), ..HostInfo::default() }, has_left, seen_at_ms, began_at_ms }
}

fn told(agent: &mut Agent, link: usize) -> Vec<KeptStay> {
    let stays = |message| if let ToCoordinator::Stays(stays) = message { stays } else { Vec::new() };
    agent.output(link).drain(..).flat_map(stays).collect()
}

#[test]
fn news_of_a_stay_goes_to_the_other_links_and_the_later_word_holds() {
    let Rig { mut agent, now, .. } = Rig::new(MIN_POOL_BYTES);
    for (kept, news) in [
        (stay(false, 500, 400), Some(stay(false, 500, 400))),
        (stay(false, 600, 300), None),
        (stay(true, 800, 400), Some(stay(true, 800, 300))),
        (stay(false, 700, 400), None),
    ] {
        agent.receive(now, 0, ToAgent::KeepStay(Box::new(kept)));
        assert_eq!([0, 1].map(|link| told(&mut agent, link)), [vec![], Vec::from_iter(news)]);
    }
    agent.receive(now, 2, ToAgent::ForgetStay(HostId::of("new")));
    agent.link_up(now, 0);
    assert_eq!(told(&mut agent, 0), []);
}

#[test]
fn a_stay_keeps_its_date_through_a_restart_and_a_reboot() {
    let Rig { mut agent, now, .. } = Rig::new(MIN_POOL_BYTES);
    agent.receive(now, 0, ToAgent::KeepStay(Box::new(stay(false, 500, 400))));
    let saved = agent.take_unsaved_stays().unwrap();
    assert_eq!(agent.take_unsaved_stays(), None);
    let after = |saved: &[u8], settings, ms, unix_ms: u64| {
        let now = Now { ms, unix_us: unix_ms * 1000 };
        let mut agent = Agent::open(settings, Memory::anonymous(MIN_POOL_BYTES).unwrap(), now);
        agent.restore_stays(saved, now);
        agent.link_up(now, 0);
        told(&mut agent, 0)
    };
    let rebooted = || Settings { boot: 1, ..settings(2) };
    assert_eq!(after(&saved, settings(2), 9000, 1 << 40), [stay(false, 500, 400)], "the wall clock was stepped");
    assert_eq!(after(&saved, rebooted(), 2000, 60_000), [stay(false, -58_500, -58_600)]);
    assert_eq!(after(&saved, rebooted(), 2000, 0), [stay(false, -500, -600)], "the wall clock was put back");
    assert_eq!(after(&saved, rebooted(), 2000, REMEMBERED_MS), []);
    assert_eq!(after(&saved, Settings { key: ClusterKey(8), ..settings(2) }, 9000, 0), []);
    (0..saved.len()).for_each(|len| assert_eq!(after(&saved[..len], settings(2), 9000, 0), []));
}
