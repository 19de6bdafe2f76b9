//! Steering among nine nodes in three zones, or twelve in four, while the layout and the nodes' health keep changing.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const NODES_A_ZONE: u64 = 3;

struct Steered {
    leader: u64,
    seats: Vec<Seat>,
}

impl Steered {
    fn new(voters: &[u64]) -> Self {
        let seat = |id: u64| Seat {
            id,
            zone: Some((id / NODES_A_ZONE).to_string()),
            rank: voters.iter().position(|voter| *voter == id),
            role: voters.contains(&id).then_some(Role::Voter),
            health: Health::Steady,
            is_full: false,
            is_slow: false,
        };
        Self { leader: voters[0], seats: (0..4 * NODES_A_ZONE).map(seat).collect() }
    }

    fn place(&mut self, nodes: &[u64]) {
        self.seats.iter_mut().for_each(|seat| seat.rank = nodes.iter().position(|node| *node == seat.id));
    }

    fn voters(&self) -> BTreeSet<u64> {
        self.seats.iter().filter(|seat| seat.role == Some(Role::Voter)).map(|seat| seat.id).collect()
    }

    /// Twice the voters of the zone that has the most, less all the voters: above zero it has a majority.
    fn excess(&self) -> isize {
        let voters = self.voters();
        let in_zone = |zone| voters.iter().filter(|id| *id / NODES_A_ZONE == zone).count();
        2 * (0..4).map(in_zone).max().unwrap() as isize - voters.len() as isize
    }

    /// False if there is no step to take.
    fn step(&mut self) -> bool {
        self.seats[self.leader as usize].health = Health::Steady;
        let known: Vec<_> =
            self.seats.iter().filter(|seat| seat.rank.is_some() || seat.role.is_some()).cloned().collect();
        match next_step(self.leader, &known) {
            None => return false,
            Some(Step::AddLearner(id)) => self.seats[id as usize].role = Some(Role::Learner),
            Some(Step::RemoveLearner(id)) => self.seats[id as usize].role = None,
            Some(Step::HandOver(id)) => self.leader = id,
            Some(Step::SetVoters(ids)) => {
                assert!(ids.contains(&self.leader));
                for seat in self.seats.iter_mut().filter(|seat| seat.role.is_some()) {
                    seat.role = Some(if ids.contains(&seat.id) { Role::Voter } else { Role::Learner });
                }
            }
        }
        true
    }

    /// Lets every node be well, and checks each step until the voters are the layout's.
    fn settle(&mut self, mut check: impl FnMut(&Self)) {
        self.seats.iter_mut().for_each(|seat| seat.health = Health::Steady);
        for _ in 0..30 {
            if !self.step() {
                assert!(self.seats.iter().all(|seat| seat.role == seat.rank.map(|_| Role::Voter)), "{:?}", self.seats);
                return assert_eq!(self.seats[self.leader as usize].rank, Some(0));
            }
            check(self);
        }
        panic!("the steps do not end");
    }
}

#[test]
fn a_sole_voter_takes_its_second_from_another_zone() {
    let mut group = Steered::new(&[0]);
    group.place(&[1, 3, 6]);
    group.settle(|group| assert!(group.voters().len() == 1 || group.excess() <= 0, "{:?}", group.voters()));
}

/// One node in each of so many zones.
fn spread(zones: std::ops::RangeInclusive<usize>) -> impl Strategy<Value = Vec<u64>> {
    let nodes = |zones: Vec<u64>| {
        zones.into_iter().map(|zone| zone * NODES_A_ZONE..(zone + 1) * NODES_A_ZONE).collect::<Vec<_>>()
    };
    prop::sample::subsequence(vec![0, 1, 2, 3], zones).prop_shuffle().prop_flat_map(nodes)
}

fn any_three() -> impl Strategy<Value = Vec<u64>> {
    prop::sample::subsequence(Vec::from_iter(0..4 * NODES_A_ZONE), 3).prop_shuffle()
}

#[derive(Clone, Debug)]
enum Event {
    Place(Vec<u64>),
    Feel(usize, Health),
    Step,
}

fn event() -> impl Strategy<Value = Event> {
    use Health::*;
    let health = prop::sample::select(&[Gone, Silent, Behind, Current, Steady, Steady][..]);
    prop_oneof![
        1 => spread(2..=3).prop_map(Event::Place),
        2 => (0..4 * NODES_A_ZONE as usize, health).prop_map(|(node, health)| Event::Feel(node, health)),
        5 => Just(Event::Step),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_zone_ever_holds_a_majority(first in spread(3..=3), events in prop::collection::vec(event(), 0..100)) {
        let mut group = Steered::new(&first);
        for event in events {
            match event {
                Event::Place(nodes) => group.place(&nodes),
                Event::Feel(node, health) => group.seats[node].health = health,
                Event::Step => _ = group.step(),
            }
            prop_assert!(group.excess() <= 0, "{:?}", group.voters());
        }
        group.settle(|group| assert!(group.excess() <= 0, "{:?}", group.voters()));
    }

    #[test]
    fn a_healthy_group_could_lose_any_zone_at_each_step_of_a_move(from in spread(3..=3), to in spread(3..=3)) {
        let mut group = Steered::new(&from);
        group.place(&to);
        group.settle(|group| assert!(group.excess() < 0, "{:?}", group.voters()));
    }

    #[test]
    fn a_group_reaches_any_layout_from_any_other(from in any_three(), to in any_three()) {
        let mut group = Steered::new(&from);
        group.place(&to);
        group.settle(|group| assert!(group.voters().len() >= REPLICAS));
    }
}
