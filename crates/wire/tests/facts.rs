//! Facts come back from their compact form as they went in.

use backtrail_model::identity::Identifier;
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
        let identity = maybe(random, |random| Identifier::default().identify(&random.random::<[u8; 4]>()));
        facts.marks.push(Mark {
            visit: id(random),
            hash: random.random(),
            span: 1,
            parent_span: 2,
            has_local_parent: random.random(),
            identity,
            layer: FRESH,
        });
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

/// A plug-in's visit of one span and one call, each under two sets of rules.
#[test]
fn copies_of_a_record_count_once_whether_or_not_their_revision_kept_identities() {
    let visit = VisitId { host: pool(0).host, id: 1 };
    let mark = |hash, span, identity| Mark {
        visit,
        hash,
        span,
        parent_span: 0,
        identity,
        has_local_parent: false,
        layer: FRESH,
    };
    let identity = |message: &[u8]| {
        let status = [&[0x7a, 2 + message.len() as u8, 0x12, message.len() as u8], message].concat();
        Some(Identifier::default().identify(&status))
    };
    for stored_identity in [None, identity(b"secret")] {
        let sent = Some(Sent { span: 5, is_message: false, target: None });
        let stored = Facts {
            visits: vec![Visit { end: Some(2), ..Visit::new(visit) }],
            calls: vec![Call { visit, number: 1, layer: FRESH, sent, reply: None }],
            marks: vec![mark(1, 0, None), mark(2, 5, stored_identity)],
        };
        let mut facts = Facts::default();
        let mut bytes = written(&stored);
        if stored_identity.is_none() {
            // As 0.4.0 wrote them: a plain list, with no identities.
            bytes = written(&Facts { marks: Vec::new(), ..stored.clone() });
            bytes.pop();
            backtrail_model::plain::append(&stored.marks, &mut bytes);
        }
        facts::read(&bytes, NOBODY, 0, &mut facts).unwrap();
        facts.marks.extend([mark(3, 0, None), mark(4, 5, identity(b"[redacted]"))]);
        facts.tidy();
        assert_eq!((facts.spans(), facts.best_visits()[0].records, facts.weight()), (1, 2, stored.weight()));
    }
}

#[test]
fn an_identity_that_was_stored_under_the_former_hashes_doubles_no_span() {
    let visit = VisitId { host: pool(0).host, id: 1 };
    let identity = |span: &[u8]| Some(Identifier::default().identify(span));
    let mark =
        |identity| Mark { visit, hash: 7, span: 5, parent_span: 0, identity, has_local_parent: false, layer: FRESH };
    let (mut bytes, mut facts) = (written(&Facts::default()), Facts::default());
    bytes.pop();
    backtrail_model::plain::append(&(1_u64 << 32 | 1, mark(None), identity(&[8, 1])), &mut bytes);
    facts::read(&bytes, NOBODY, 0, &mut facts).unwrap();
    facts.marks.push(mark(identity(&[8, 2])));
    assert_eq!((facts.marks.len(), facts.spans()), (2, 1));
}
