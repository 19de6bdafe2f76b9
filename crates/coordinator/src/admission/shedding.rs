//! The share of slow traces that agents should offer, so that a flood is refused where it fires.
//!
//! The queue admits slow traces by a threshold on their ID's hash. Agents are given a higher threshold on the same hash,
//! so the queue still makes the choice, and reads at most about half as many offers again as it admits.

/// Fewer refusals in a period than this cost the coordinator too little to involve the agents.
const WORTH_TELLING: u64 = 100;
/// Agents offer this many times the share that the queue admits.
const MARGIN: f64 = 1.5;
/// The weight of the newest period in the mean, which so follows about the last half second.
const GAIN: f64 = 0.2;
/// Agents are told of a change only once it is this large.
const NOTICEABLE: f64 = 0.1;
const RANKS: f64 = 65_536.0;

#[derive(Debug, Default)]
pub(crate) struct Shedding {
    /// A moving mean of the share of slow traces that the queue refuses.
    refused_share: f64,
    refused: u64,
    told: Option<u16>,
}

impl Shedding {
    /// As in [`ToAgent::Shedding`](backtrail_wire::link::ToAgent::Shedding).
    pub(crate) fn shed_from(&self) -> Option<u16> {
        self.told
    }

    /// Takes the share that the queue admits now, all the slow traces that it has refused, and the share that a
    /// [`Flood`](super::Flood) leaves time for. Returns whether agents must be told of a new [`Self::shed_from`].
    pub(crate) fn end_period(&mut self, admitted_share: f64, refused: u64, wanted_share: f64) -> bool {
        self.refused_share += GAIN * (1.0 - admitted_share - self.refused_share);
        let is_flooded = refused - std::mem::replace(&mut self.refused, refused) >= WORTH_TELLING;
        let queued_share = if is_flooded || self.told.is_some() { MARGIN * (1.0 - self.refused_share) } else { 1.0 };
        let offered_share = queued_share.min(wanted_share);
        let due = (offered_share < 1.0).then_some((offered_share * RANKS) as u16);
        let is_news = match due.zip(self.told) {
            Some((due, told)) => f64::from(due.abs_diff(told)) > NOTICEABLE * f64::from(told),
            None => due != self.told,
        };
        self.told = if is_news { due } else { self.told };
        is_news
    }
}

#[test]
fn agents_shed_a_flood_and_stop_within_a_second_of_its_end() {
    let mut shedding = Shedding::default();
    (1..=20).for_each(|period| _ = shedding.end_period(0.05, 10_000 * period, 1.0));
    let offered_share = f64::from(shedding.shed_from().unwrap()) / RANKS;
    assert!((0.05..0.11).contains(&offered_share), "{offered_share}");
    (0..10).for_each(|_| _ = shedding.end_period(1.0, 200_000, 1.0));
    assert_eq!(shedding.shed_from(), None);
}

#[test]
fn a_few_refusals_are_left_to_the_coordinator() {
    let mut shedding = Shedding::default();
    assert!((1..=100).all(|period| !shedding.end_period(0.0, 10 * period, 1.0)));
}
