//! An heir reads the dead coordinators' seals wherever they lie.

use std::ops::Range;
use std::time::SystemTime;

use backtrail_model::ruling::{Cohort, Filing};
use backtrail_model::{Awaits, Class, Doubt, Gap, GapReason, HostId, Seal, TraceId};
use backtrail_wire::store::{StoreReply, StoreRequest, Watched};

use super::Rig;
use super::objects::Fault;
use crate::writer::host_sync;

impl Rig {
    async fn sync(&mut self) {
        self.writer.ask(StoreRequest::Sync(host_sync("host", 1, <_>::default()).into())).await;
    }

    async fn commit_watched(&mut self, round: u64, gaps: Vec<Gap>) -> TraceId {
        let filing = Filing { cohort: Some(Cohort::of(5, &gaps)), heeded: 0 };
        let seal = Seal { round: Some(round), gaps, filing, ..self.seal(Class::Error) };
        self.commit(seal).await
    }

    async fn watched(&mut self, during_unix_us: Range<u64>) -> Vec<Watched> {
        let reply = self.writer.ask(StoreRequest::Watched { live: Vec::new(), during_unix_us }).await;
        let StoreReply::Watched(mut watched) = reply else { panic!("{reply:?}") };
        watched.sort_by_key(|seal| seal.trace);
        watched
    }
}

#[tokio::test]
async fn a_succession_finds_its_watches_however_long_no_coordinator_ran_and_a_slot_finds_them_in_the_bucket() {
    let (mut rig, began_us) = (Rig::start(1, 1).await, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64);
    rig.sync().await;
    let silent =
        Gap { host: Some("b".into()), reason: GapReason::Unreachable, cause: None, detail: "".into(), parent_span: 1 };
    let traces = [rig.commit_watched(7, vec![silent]).await, rig.commit_watched(8, Vec::new()).await];
    crate::rulings::doubt(&mut rig.writer, 1, "a", Doubt::Unreachable).await;
    let slot = began_us - 600_000_000..began_us + 600_000_000;
    let needs = |all: Vec<Watched>| Vec::from_iter(all.into_iter().map(|it| (it.trace, it.watch.awaits, it.gone)));
    let before = rig.watched(slot.clone()).await;
    let gone = || [HostId::of("a")].into();
    assert_eq!(needs(before.clone()), [(traces[0], Awaits::Host, gone()), (traces[1], Awaits::Nothing, gone())]);

    rig.move_all(2).await;
    // A later date closes the segment. The leader then has the time to release it, and to delete it after its grace for reads.
    rig.store(1).await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(rig.watched(slot.start..u64::MAX).await, before);

    // Coordinators run for longer than a succession reads back.
    for _ in 0..250 {
        rig.skip(2);
        rig.sync().await;
    }
    rig.move_all(1).await;
    rig.until_off_the_disks().await;
    rig.objects.set(Fault::Absent);
    let request = StoreRequest::Watched { live: Vec::new(), during_unix_us: slot.clone() };
    assert_eq!(rig.writer.ask(request).await, StoreReply::WatchedInPart);
    assert_eq!(rig.writer.reply().await, StoreReply::Watched(Vec::new()));
    rig.objects.set(Fault::None);
    assert_eq!(needs(rig.watched(slot).await), needs(before));
}
