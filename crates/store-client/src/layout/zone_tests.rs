//! Layouts of nodes that have zones. A node's name starts with its zone's letter, or with `u` if it has none.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::space::{Disk, Usage};

const SHARDS: usize = 12;

fn zone_of(node: &str) -> Option<String> {
    Some(node[..1].to_owned()).filter(|zone| zone != "u")
}

fn founded(nodes: &str) -> Layout {
    let nodes: Vec<String> = nodes.split(' ').map(Into::into).collect();
    let zones = nodes.iter().filter_map(|node| Some((node.clone(), zone_of(node)?))).collect();
    Layout::founding_in(&nodes, &zones, SHARDS as u32)
}

/// Places the replicas again. Each shard takes this many percent of a disk.
fn place(layout: &mut Layout, shard_percent: u64, just_started: &str) {
    let usage = |node: &String| {
        let bytes = |nodes: &Vec<String>| u64::from(nodes.contains(node)) * shard_percent;
        let log_bytes: Vec<_> = layout.places[..SHARDS].iter().map(bytes).collect();
        let disk = Disk { used: log_bytes.iter().sum(), capacity: 100 };
        (node.clone(), Usage { disk, log_bytes, is_crowded: false, has_just_started: node == just_started })
    };
    let space = Space::new(layout.active().map(usage), SHARDS + 1);
    layout.place(&space);
}

fn change(layout: &mut Layout, nodes: &str, standing: Standing) {
    for node in nodes.split(' ') {
        layout.members.insert(node.into(), standing);
        layout.set_zone(node, zone_of(node).as_ref());
    }
}

fn shards_by_node(layout: &Layout) -> Vec<usize> {
    let shards = |node| layout.places[..SHARDS].iter().filter(|nodes| nodes.contains(node)).count();
    layout.members.keys().map(shards).collect()
}

/// The most replicas of one group that one zone holds.
fn most_in_a_zone(layout: &Layout) -> usize {
    let together = |nodes: &[String], node| nodes.iter().filter(|it| layout.spread().share_zone(node, it)).count();
    layout.places.iter().flat_map(|nodes| nodes.iter().map(|node| together(nodes, node))).max().unwrap()
}

#[test]
fn each_zone_has_its_share_of_every_group_and_its_nodes_split_that_evenly() {
    let cases: [(_, &[usize], _); 6] = [
        ("a1 a2 b1 b2 c1 c2", &[6; 6], 1),
        ("a1 a2 a3 a4 b1 b2 c1", &[3, 3, 3, 3, 6, 6, 12], 1),
        ("a1 b1 c1 d1", &[9; 4], 1),
        ("a1 a2 a3 b1 b2 b3", &[6; 6], 2),
        ("a1 a2 a3 a4", &[9; 4], 3),
        ("a1 b1 c1 u1", &[12, 12, 12, 0], 1),
    ];
    for (nodes, shards, most) in cases {
        let layout = founded(nodes);
        assert_eq!((&shards_by_node(&layout)[..], most_in_a_zone(&layout)), (shards, most), "{nodes}");
    }
}

#[test]
fn a_lost_zone_of_three_moves_nothing_even_if_it_is_abandoned() {
    let mut layout = founded("a1 a2 b1 b2 c1 c2");
    change(&mut layout, "c1 c2", Standing::Lost);
    place(&mut layout, 1, "");
    assert_eq!(shards_by_node(&layout), [6; 6]);
    ["c1", "c2"].into_iter().for_each(|node| layout.abandon(node));
    place(&mut layout, 1, "");
    assert_eq!(shards_by_node(&layout), [6, 6, 6, 6, 0, 0]);
    ["c1", "c2"].into_iter().for_each(|node| layout.remove(node));
    place(&mut layout, 1, "");
    assert_eq!(shards_by_node(&layout), [9, 9, 9, 9, 0, 0]);
}

#[test]
fn the_last_zone_that_is_not_abandoned_holds_every_replica_that_it_can() {
    let mut layout = founded("a1 a2 b1 c1");
    ["b1", "c1"].into_iter().for_each(|node| layout.abandon(node));
    place(&mut layout, 1, "");
    assert_eq!(shards_by_node(&layout), [12, 12, 0, 0]);
}

#[test]
fn a_lost_node_is_rebuilt_in_its_zone_as_far_as_that_has_room() {
    for (shard_percent, expected) in [(6, [6, 6, 6, 6, 0, 12]), (8, [6, 6, 6, 6, 3, 9])] {
        let mut layout = founded("a1 a2 b1 b2 c1 c2");
        change(&mut layout, "c1", Standing::Lost);
        place(&mut layout, shard_percent, "");
        assert_eq!(shards_by_node(&layout), expected);
    }
}

#[test]
fn a_lost_zone_of_four_is_rebuilt_in_the_other_three() {
    let mut layout = founded("a1 b1 c1 d1");
    change(&mut layout, "d1", Standing::Lost);
    place(&mut layout, 1, "");
    assert_eq!(shards_by_node(&layout), [12, 12, 12, 0]);
}

#[test]
fn the_first_node_back_in_a_zone_leaves_its_neighbour_time_to_return() {
    let mut layout = founded("a1 a2 b1 b2 c1 c2");
    change(&mut layout, "c2", Standing::Lost);
    place(&mut layout, 1, "c1");
    assert_eq!(shards_by_node(&layout), [6; 6]);
    change(&mut layout, "c3", Standing::Active);
    place(&mut layout, 1, "c3");
    assert_eq!(shards_by_node(&layout), [6, 6, 6, 6, 6, 0, 6]);
}

#[test]
fn a_store_whose_nodes_are_given_zones_one_by_one_spreads_itself_within_its_room() {
    let names = ["a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3"].map(String::from);
    let mut layout = Layout::founding(&names, SHARDS as u32);
    for node in &names {
        change(&mut layout, node, Standing::Active);
        for _ in 0..10 {
            place(&mut layout, 15, "");
            assert!(shards_by_node(&layout).iter().all(|shards| shards * 15 < 80));
        }
    }
    assert_eq!((shards_by_node(&layout), most_in_a_zone(&layout)), (vec![4; 9], 1));
}

#[derive(Clone, Debug)]
enum Event {
    Answers,
    IsLost,
    IsAbandoned,
    IsRemoved,
}

fn node() -> impl Strategy<Value = String> {
    "[a-eu][1-3]"
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_zone_gets_two_replicas_of_a_group_while_there_are_three_zones(
        events in prop::collection::vec((node(), prop::sample::select(
            &[Event::Answers, Event::Answers, Event::Answers, Event::IsLost, Event::IsAbandoned, Event::IsRemoved][..],
        ), 0..14u64), 0..40),
    ) {
        let mut layout = founded("a1 b1 c1");
        for (node, event, shard_percent) in events {
            match event {
                Event::Answers => change(&mut layout, &node, Standing::Active),
                _ if !layout.members.contains_key(&node) => {}
                Event::IsLost => change(&mut layout, &node, Standing::Lost),
                Event::IsAbandoned => layout.abandon(&node),
                Event::IsRemoved => layout.remove(&node),
            }
            if !layout.spread().is_full() {
                break;
            }
            place(&mut layout, shard_percent, "");
            prop_assert!(layout.places.iter().flatten().all(|node| zone_of(node).is_some()));
            prop_assert!(layout.places.iter().all(Vec::is_empty) || most_in_a_zone(&layout) == 1, "{:?}", layout.places);
        }
    }

    #[test]
    fn any_change_of_zones_ends_in_a_spread_layout_that_stays(zones in prop::collection::vec("[a-d]", 6..=12)) {
        let names: Vec<_> = (0..zones.len()).map(|number| format!("u{number}")).collect();
        let mut layout = Layout::founding(&names, SHARDS as u32);
        layout.zones = names.into_iter().zip(zones).collect();
        (0..2).for_each(|_| place(&mut layout, 1, ""));
        let (spread, zone_count) = (layout.clone(), layout.zones.values().collect::<BTreeSet<_>>().len());
        prop_assert!(most_in_a_zone(&layout) <= REPLICAS.div_ceil(zone_count));
        prop_assert!(layout.places.iter().all(|nodes| nodes.len() == REPLICAS));
        place(&mut layout, 1, "");
        prop_assert_eq!(shards_by_node(&layout), shards_by_node(&spread));
    }
}
