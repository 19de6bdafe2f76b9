use backtrail_model::ClusterKey;
use rand::prelude::*;

use super::*;

fn batch(ids: impl IntoIterator<Item = u128>) -> Fingerprints {
    let mut all = Vec::from_iter(ids.into_iter().map(|id| ClusterKey(7).fingerprint(id.into())));
    all.sort_unstable();
    Fingerprints::packed(&all)
}

fn call(asked: impl IntoIterator<Item = u128>, held: impl IntoIterator<Item = u128>) -> RollCall {
    let mut call = RollCall::default();
    (call.asked[0], call.held[0]) = (batch(asked), batch(held));
    call
}

#[derive(Default)]
struct Link(Abridger, Restorer);

impl Link {
    /// Checks that the call arrives as it was, and returns its bits on the wire.
    fn carry(&mut self, whole: &RollCall, round: &Abridgement) -> usize {
        let mut call = whole.clone();
        self.0.abridge(&mut call, round);
        let bits = 8 * postcard::to_stdvec(&call).unwrap().len();
        self.1.restore(&mut call).unwrap();
        assert!(batches(&call).map(Fingerprints::to_vec).eq(batches(whole).map(Fingerprints::to_vec)));
        bits
    }

    fn carry_next(&mut self, dictionary: &mut Dictionary, call: RollCall) -> usize {
        self.carry(&call, &dictionary.add(call.clone()))
    }
}

#[test]
fn calls_arrive_as_they_were_though_rounds_are_skipped_changed_repeated_and_reordered() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut dictionary, mut link, mut rounds) = (Dictionary::default(), Link::default(), Vec::new());
        let (kept, mishaps) = (rng.random_range(1..20), rng.random_range(0.0..0.4));
        for number in 0..60 {
            let mut call = RollCall::default();
            for slot in batches_mut(&mut call) {
                let count = rng.random_range(-30..25);
                *slot = batch((0..count).map(|_| rng.random_range(0..150) + 10 * number as u128));
            }
            rounds.push(dictionary.add(call));
            rounds.iter().rev().nth(kept).into_iter().for_each(|old| dictionary.forget_through(old));
            if rng.random_bool(mishaps / 4.0) {
                link = Link::default();
            }
            let newest = (!rng.random_bool(mishaps)).then_some(number);
            let older = rng.random_bool(mishaps).then(|| rng.random_range(0..=number));
            for round in newest.into_iter().chain(older).map(|number: usize| &rounds[number]) {
                let mut call = round.whole.clone();
                if rng.random_bool(mishaps) {
                    *batches_mut(&mut call).choose(rng).unwrap() = batch(0..rng.random_range(0..3));
                }
                link.carry(&call, round);
            }
        }
    }
}

#[test]
fn a_held_trace_is_renewed_and_called_in_a_few_bits() {
    let (mut dictionary, mut link) = (Dictionary::default(), Link::default());
    for round in 0..20 {
        assert!(link.carry_next(&mut dictionary, call([], round * 3_000..(round + 1) * 3_000)) > 30 * 3_000);
    }
    assert!(link.carry_next(&mut dictionary, call([], 0..3_000)) < 2 * 3_000);
    assert!(link.carry_next(&mut dictionary, call((3_000..9_000).step_by(2), [])) < 3 * 3_000);
    assert!(link.carry_next(&mut dictionary, call((0..60_000).step_by(20), [])) < 8 * 3_000);
}

#[test]
fn a_link_that_has_caught_up_newest_first_gets_short_calls() {
    let (mut dictionary, mut link) = (Dictionary::default(), Link::default());
    let missed = [0..100, 100..200, 200..300].map(|held| dictionary.add(call([], held)));
    missed.iter().rev().for_each(|round| _ = link.carry(&round.whole, round));
    assert!(link.carry_next(&mut dictionary, call(0..300, [])) < 3 * 300);
}

#[test]
fn both_ends_keep_a_bounded_number_of_fingerprints() {
    let (mut dictionary, mut link) = (Dictionary::default(), Link::default());
    let half = u128::from(MOST_KEPT / 2);
    for held in [0..half, half..2 * half, 0..half, 0..1] {
        link.carry_next(&mut dictionary, call([], held));
    }
    let on_the_agent = link.1.carried.values().map(Fingerprints::len).sum::<usize>();
    assert_eq!([dictionary.sequence.len(), on_the_agent], [MOST_KEPT as usize + 1; 2]);
}

#[test]
fn a_position_that_the_link_has_not_carried_is_an_error() {
    let (mut dictionary, mut link) = (Dictionary::default(), Link::default());
    link.carry_next(&mut dictionary, call([], 0..4));
    let mut restore = |first, left_out: &[(u8, &'static [u8])]| {
        let left_out = left_out.iter().map(|&(index, steps)| (index, steps.into())).collect();
        link.1.restore(&mut RollCall { repeats: Some(Repeats { first, kept_from: 0, left_out }), ..<_>::default() })
    };
    assert_eq!(restore(4, &[(9, &[0b1111])]), Ok(()));
    assert_eq!(restore(4, &[(9, &[0b1_1111])]), Err(UnknownPosition));
    assert_eq!(restore(5, &[(9, &[1])]), Err(UnknownPosition));
    assert_eq!(restore(4, &[(10, &[1])]), Err(UnknownPosition));
    assert_eq!(restore(4, &[(9, &[1]), (9, &[1])]), Err(UnknownPosition));
    assert_eq!(restore(4, &[(9, &[1, 0, 0, 0, 1])]), Err(UnknownPosition));
}
