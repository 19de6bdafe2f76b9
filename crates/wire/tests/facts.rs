//! Facts come back from their compact form as they went in.

use backtrail_model::{Crumb, HostId};
use backtrail_proof::{Begin, Call, CallId, FRESH, Facts, Mark, Reply, Sent, Target, Visit, VisitId};
use backtrail_wire::facts::{self, Crumbs};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const NOBODY: Crumb = Crumb { host: HostId(0), epoch_tag: 0 };

fn pool(number: u64) -> Crumb {
    Crumb { host: HostId::of(&format!("host-{}", number / 2)), epoch_tag: 0xff_0000 + number as u32 }
}

fn maybe<T>(random: &mut SmallRng, make: impl FnOnce(&mut SmallRng) -> T) -> Option<T> {
    random.random_bool(0.7).then(|| make(random))
}

/// Each number has a few values only, so that facts often agree and often nearly do.
fn any_facts(random: &mut SmallRng) -> Facts {
    let few = |random: &mut SmallRng| random.random_range(0..3u64);
    let crumb = |random: &mut SmallRng| pool(few(random));
    let id = |random: &mut SmallRng| VisitId { host: crumb(random).host, id: !few(random) };
    let mut facts = Facts::default();
    for _ in 0..random.random_range(0..8) {
        let begin = maybe(random, |random| Begin {
            parent_span: few(random),
            call: maybe(random, |random| CallId { span: few(random), number: few(random) as u32 }),
            caller: maybe(random, crumb),
            is_receipt: random.random(),
        });
        let (end, records) = (maybe(random, |random| few(random) as u32), few(random) as u32);
        let (epoch_tag, has_crashed) = (crumb(random).epoch_tag, random.random());
        facts.visits.push(Visit { begin, end, records, spans: 300, epoch_tag, has_crashed, ..Visit::new(id(random)) });
        let target = maybe(random, |_| Box::new(Target { dialled: "host-1".into(), service: "rates".into() }));
        let sent = maybe(random, |random| Sent { span: few(random), is_message: random.random(), target });
        let reply = maybe(random, |random| Reply {
            has_trail: random.random(),
            replier: maybe(random, crumb),
            is_direct: random.random(),
        });
        facts.calls.push(Call { visit: id(random), number: few(random) as u32, layer: FRESH, sent, reply });
        facts.marks.push(Mark { visit: id(random), hash: random.random(), span: 1, parent_span: 2, layer: FRESH });
    }
    facts.tidy();
    facts
}

fn written(facts: &Facts) -> Vec<u8> {
    let mut bytes = Vec::new();
    facts::write(facts, Crumbs::new(), &mut bytes);
    bytes
}

#[test]
fn any_facts_come_back_and_a_cut_adds_none() {
    let random = &mut SmallRng::seed_from_u64(1);
    for _ in 0..3_000 {
        let (sent, mut got) = (any_facts(random), Facts::default());
        let mut bytes = written(&sent);
        facts::read(&bytes, NOBODY, 0, &mut got).unwrap();
        assert_eq!(got, sent);
        let place = random.random_range(0..bytes.len());
        assert!(facts::read(&bytes[..place], NOBODY, 0, &mut got).is_err());
        assert_eq!(got, sent);
        bytes[place] = random.random();
        assert!(facts::read(&bytes, NOBODY, 0, &mut got).is_ok() || got == sent);
    }
}

#[test]
fn a_closed_visit_takes_under_forty_bytes_with_its_call() {
    let (mut chain, id) = (Facts::default(), |place: u64| VisitId { host: pool(2 * place).host, id: !place });
    for place in 1..=12 {
        let (span, caller) = (!place << 8, Some(pool(2 * place - 2)));
        let begin =
            Some(Begin { parent_span: span, call: Some(CallId { span, number: 1 }), caller, is_receipt: false });
        let epoch_tag = pool(2 * place).epoch_tag;
        chain.visits.push(Visit { begin, end: Some(6), records: 6, spans: 4, epoch_tag, ..Visit::new(id(place)) });
        let sent = Some(Sent { span, is_message: false, target: None });
        let reply = Some(Reply { has_trail: true, replier: Some(pool(2 * place)), is_direct: true });
        chain.calls.push(Call { visit: id(place - 1), number: 1, layer: FRESH, sent, reply });
    }
    chain.tidy();
    assert!(written(&chain).len() < 12 * 40, "{}", written(&chain).len());
}
