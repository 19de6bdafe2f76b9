//! What a template shows of its spans is what their whole bytes show.

#[path = "../../../../rules/tests/support/random_spans.rs"]
mod random_spans;

use backtrail_model::proto::SpanHead;
use backtrail_rules::{Judge, Rules, bears_on_outcome, has_failed};
use backtrail_span::Learner;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use random_spans::{RULES, Spans};

use crate::core::plain_spans::name_if_nothing_is_hidden;

/// Passes on each span that has a template, with that one's number and its values.
fn each_templated(mut each: impl FnMut(&mut Learner, u16, &[u8], &[u8])) {
    let (mut random, mut learner) = (SmallRng::seed_from_u64(1), Learner::new(64 << 20));
    for _ in 0..1_000 {
        let spans = Spans::new(&mut random);
        for _ in 0..20 {
            let (mut values, mut span) = (Vec::new(), Vec::new());
            if let Some(number) = learner.encode(&spans.next(&mut random), &mut values) {
                learner.get(number).unwrap().decode(&values, &mut span).unwrap();
                each(&mut learner, number, &values, &span);
            }
        }
    }
}

#[test]
fn a_span_that_its_template_spares_has_nothing_to_hide_or_to_learn() {
    for rules in RULES {
        let (mut judge, mut spared, mut searched) = (Judge::new(Default::default()), 0, 0);
        judge.set_rules(Rules::parse(rules).unwrap());
        let redactor = judge.redactor();
        each_templated(|learner, number, values, span| {
            let Some(name) = name_if_nothing_is_hidden(learner, number, values, redactor) else { return searched += 1 };
            let mut taught = redactor.clone();
            taught.learn(span);
            assert_eq!((name, &taught), (SpanHead::scan(span).name, redactor), "{}", span.escape_ascii());
            assert!(!redactor.changes_only_by_key() || *redactor.span(span) == *span, "{}", span.escape_ascii());
            assert_eq!(name_if_nothing_is_hidden(learner, number, &[values, b"?"].concat(), redactor), None);
            spared += 1;
        });
        assert!(spared > 2_000 && searched > 1_000, "{rules}: {spared} spared, and {searched} searched");
    }
}

#[test]
fn values_fit_their_template_exactly_if_they_can_be_decoded() {
    let (mut random, mut outcomes) = (SmallRng::seed_from_u64(2), [0; 2]);
    each_templated(|learner, number, values, _| {
        let (template, mut spoilt) = (learner.get(number).unwrap(), values.to_vec());
        spoilt[random.random_range(0..values.len())] = random.random();
        for values in [values, &spoilt, &values[..random.random_range(0..values.len())]] {
            assert_eq!(template.fits(values), template.decode(values, &mut Vec::new()).is_ok());
            outcomes[usize::from(template.fits(values))] += 1;
        }
    });
    assert!(outcomes.iter().all(|&values| values > 2_000), "{outcomes:?}");
}

#[test]
fn the_fields_that_bear_on_a_spans_outcome_show_whether_it_failed() {
    let mut outcomes = [0; 2];
    each_templated(|learner, number, values, span| {
        let (template, mut abridged) = (learner.get(number).unwrap(), Vec::new());
        if let Some(places) = template.outcome_places(bears_on_outcome).filter(|places| !places.is_empty()) {
            template.decode_only(places, values, &mut abridged).unwrap();
            assert_eq!(has_failed(&abridged), has_failed(span), "{}", span.escape_ascii());
            outcomes[usize::from(has_failed(span))] += 1;
        }
    });
    assert!(outcomes.iter().all(|&spans| spans > 20), "{outcomes:?}");
}
