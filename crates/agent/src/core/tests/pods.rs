//! A full table of sources, on a host so quiet that the pool evicts nothing.

use backtrail_otlp::LeftOut;

use super::*;

/// Its table holds about 60 pods.
const POOL_BYTES: usize = 4 << 20;

fn pod(number: u64) -> Source {
    Source { resource: vec![0; 1_000], ..source(&format!("pod-{number}")) }
}

impl Rig {
    /// A pod exports one span of the trace with its own number.
    fn export(&mut self, number: u64) -> LeftOut {
        let batch = Batch::new(Feed::Exporter { delay_ms: 0 });
        let left_out =
            self.agent.ingest(self.now, &Batch { sources: &[pod(number)], records: &span(number, 0, 50), ..batch });
        self.advance();
        left_out
    }

    /// The services of the trace's spans, as a coordinator would read them, and whether any was evicted.
    fn services_of(&mut self, trace: u64) -> (Vec<Text>, bool) {
        let (stream, evicted) = self.pull(0, trace);
        self.release(0, trace, Outcome::Closed);
        let service = |number| {
            self.sent.iter().rev().find_map(|(_, message)| match message {
                ToCoordinator::Source { number: defined, source, .. } if *defined == number => {
                    Some(source.service.clone())
                }
                _ => None,
            })
        };
        (records(&stream).map(|record| service(record.unwrap().0.header.source).unwrap()).collect(), evicted)
    }
}

#[test]
fn new_pods_are_always_kept_and_an_old_span_is_its_own_pods_or_evicted() {
    for interval_ms in [1, 7, 400] {
        let mut rig = Rig::new(POOL_BYTES);
        for number in 1..=1_000 {
            rig.wait(interval_ms);
            assert_eq!(rig.export(number), LeftOut::default());
            if number % 333 == 0 {
                rig = rig.restart();
                assert_eq!(rig.agent.replaced(), None);
            }
        }
        for number in 1..=1_000 {
            match rig.services_of(number) {
                (services, false) => assert_eq!(services, [pod(number).service]),
                (services, true) => assert!(services.is_empty() && number < 960, "pod {number}"),
            }
        }
    }
}

#[test]
fn pinned_and_live_sources_stay_and_the_room_comes_back_with_their_release() {
    let mut rig = Rig::new(POOL_BYTES);
    rig.record(&[span(5_000, 0, 50)]);
    let mut kept = 0;
    while rig.export(kept + 1) == LeftOut::default() {
        kept += 1;
        rig.ask(0, kept, Class::Error);
        rig.wait(1);
    }
    assert_eq!(rig.export(6_000), LeftOut { without_source: 1, too_large: 0 });
    rig.pieces();
    for number in 1..=kept {
        rig.release(0, number, Outcome::Closed);
        assert_eq!(rig.services_of(number), (vec![pod(number).service], false));
    }
    rig.wait(1_000);
    assert_eq!(rig.export(7_000), LeftOut::default());
    assert_eq!(rig.services_of(7_000), (vec![pod(7_000).service], false));
    assert_eq!(rig.services_of(5_000), (vec!["rates".into()], false));
}

/// Whether the agent tells coordinators of a stock SDK that it cannot name, so that no declared route clears its host.
fn has_unnamed_stock_sdk(rig: &mut Rig) -> bool {
    let ToCoordinator::Hello(hello) = rig.agent.hello() else { panic!("not a greeting") };
    assert!(hello.info.services.iter().all(|service| service.starts_with("pod-")));
    hello.info.uncounted && hello.stock_services.iter().any(|service| !service.starts_with("pod-"))
}

#[test]
fn a_new_pool_doubts_the_old_ones_exporters_for_a_week_whatever_else_exports() {
    let mut rig = Rig::new(POOL_BYTES);
    rig.receive(0, ToAgent::HadExporters { delay_ms: 5_500 });
    rig.wait(30 * HORIZON_MS);
    rig = rig.restart();
    rig.export(1);
    assert!(has_unnamed_stock_sdk(&mut rig));
    for _ in 0..2 {
        rig.now.ms += 4 * 24 * 3_600_000;
        rig.export(1);
        rig.wait(HORIZON_MS);
    }
    assert!(rig.agent.exported_ms().is_some() && !has_unnamed_stock_sdk(&mut rig));
}

#[test]
fn an_exporter_whose_source_made_room_is_still_doubted() {
    let mut rig = Rig::new(POOL_BYTES);
    rig.export(1);
    assert!(!has_unnamed_stock_sdk(&mut rig));
    for number in 2..200 {
        rig.wait(1);
        assert_eq!(rig.export(number), LeftOut::default());
    }
    assert!(has_unnamed_stock_sdk(&mut rig));
}

#[test]
fn a_failure_fires_though_its_source_finds_no_room() {
    use backtrail_model::record::flag;
    let mut rig = Rig::new(POOL_BYTES);
    let sources = &[Source { resource: vec![0; 500_000], ..source("large") }];
    let records = &record(1, 0, flag::AUTOMATIC | flag::ENTRY | flag::TOP | flag::FAILED, Body::Span(b""));
    let left_out = rig.agent.ingest(rig.now, &Batch { sources, records, ..Batch::new(Feed::Exporter { delay_ms: 0 }) });
    assert_eq!((left_out.without_source, rig.counts(Class::Error).fired), (1, 1));
    assert_eq!(rig.services_of(1), (Vec::new(), true));
}
