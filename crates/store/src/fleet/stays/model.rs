//! An exhaustive check of the store's own logic, on a host with two stays.
//!
//! The host is in the fleet from 10 s to 50 s, and again from 100 s. Coordinators and keepers pass on what they know of that. Each
//! word may be lost or repeated, and they arrive in any order.

use backtrail_model::{Epoch, HostId, HostInfo, HostStatus};
use backtrail_wire::stays::ToldStay;
use backtrail_wire::store::{HostReport, Sync};

use crate::fleet::{Dispatcher, Fleet};

const MOST_WORDS: usize = 5;
/// The start and the goodbye of each stay.
const STAYS_MS: [(u64, u64); 2] = [(10_000, 50_000), (100_000, 150_000)];

/// Each number is a place in [`STAYS_MS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Word {
    /// From a coordinator that heard it, with the last status.
    Goodbye(usize),
    /// From a coordinator that hears the host.
    Registration(usize),
    /// A keeper joins the stays that it knows.
    Told { first: usize, last: usize, has_left: bool },
}

#[derive(Clone)]
struct World {
    fleet: Fleet,
    epochs: [Epoch; 2],
    dates_goodbyes: bool,
    words: Vec<Word>,
    now_ms: u64,
    /// The store has taken the first goodbye, and so has not told its sender to answer for the time since.
    has_taken_first_goodbye: bool,
}

impl World {
    fn info(&self, stay: usize) -> HostInfo {
        HostInfo { name: "host".into(), epoch: self.epochs[stay], ..HostInfo::default() }
    }

    fn take(&mut self, word: Word) {
        let (host, mut sync) = (HostId::of("host"), Sync { keeps_removals: true, ..Sync::default() });
        let report = |stay: usize, sequence| {
            let status = HostStatus { sequence, ..HostStatus::default() };
            vec![HostReport { host, epoch: self.epochs[stay], status, open: <_>::default(), unix_ms: 0 }]
        };
        match word {
            Word::Goodbye(stay) => {
                let unix_ms = STAYS_MS[stay].1;
                (sync.departed, sync.departed_unix_ms) =
                    (vec![host], Vec::from_iter(self.dates_goodbyes.then_some((host, unix_ms))));
                (sync.vitals.goodbyes, sync.statuses) =
                    (vec![(host, self.epochs[stay], unix_ms)], report(stay, unix_ms));
            }
            Word::Registration(stay) => {
                (sync.registered, sync.statuses) = (vec![self.info(stay)], report(stay, STAYS_MS[stay].0));
            }
            Word::Told { first, last, has_left } => {
                let (began_unix_ms, (joined_ms, left_ms)) = (STAYS_MS[first].0, STAYS_MS[last]);
                let seen_unix_ms = if has_left { left_ms } else { joined_ms };
                sync.stays =
                    vec![ToldStay { info: self.info(last), has_left, is_heard: false, began_unix_ms, seen_unix_ms }];
            }
        }
        Dispatcher::screen_goodbyes(&self.fleet, &mut sync);
        self.fleet.sync(&sync, self.now_ms);
        let is_taken = Dispatcher::default().answer(&self.fleet, &sync, 0).rejoined.is_empty();
        self.has_taken_first_goodbye |= word == Word::Goodbye(0) && is_taken && !self.fleet.hosts.is_empty();
        self.words.push(word);
    }

    fn check(&self, is_listed_in_time: bool) {
        let has = |is_it: fn(Word) -> bool| self.words.iter().copied().any(is_it);
        let Some(entry) = self.fleet.roster().pop() else { return };
        let story = || format!("{:?} of {:?}, listed in time: {is_listed_in_time}", self.words, self.epochs);
        if has(|word| matches!(word, Word::Told { last: 1, .. })) {
            let late = self.fleet.late_stays.all();
            let is_late = |unix_ms| late.iter().any(|stay| stay.unlisted_unix_ms.contains(&unix_ms));
            let (began_ms, left_ms) = STAYS_MS[1];
            let is_watched = is_listed_in_time && !self.has_taken_first_goodbye;
            assert!(is_watched || (began_ms..left_ms).step_by(10_000).all(is_late), "a stay is dropped: {}", story());
            let has_left = has(|word| matches!(word, Word::Goodbye(1) | Word::Told { last: 1, has_left: true, .. }));
            assert!(has_left || !entry.departed, "a host that may still serve is out of the roster: {}", story());
        }
        let is_of_first = |word| matches!(word, Word::Goodbye(0) | Word::Told { last: 0, .. });
        if is_listed_in_time && has(|word| word == Word::Goodbye(0)) && self.words[1..].iter().copied().all(is_of_first)
        {
            assert!(entry.departed && self.fleet.late_stays.all().is_empty(), "a keeper undoes a goodbye: {}", story());
        }
    }

    /// Returns the number of states.
    fn explore(&self, words: &[Word], left: usize, is_listed_in_time: bool) -> usize {
        self.check(is_listed_in_time);
        let after = |&word: &Word| {
            let mut next = Self { now_ms: self.now_ms.max(195_000) + 5000, ..self.clone() };
            next.take(word);
            next.explore(words, left - 1, is_listed_in_time)
        };
        1 + if left == 0 { 0 } else { words.iter().map(after).sum() }
    }
}

fn check_every_order(dates_goodbyes: bool) {
    let mut words = vec![Word::Goodbye(0), Word::Goodbye(1), Word::Registration(1)];
    for (first, last) in [(0, 0), (0, 1), (1, 1)] {
        words.extend([false, true].map(|has_left| Word::Told { first, last, has_left }));
    }
    for (second_epoch, is_listed_in_time) in [(1, true), (2, true), (1, false), (2, false)] {
        let (fleet, epochs, now_ms) = (Fleet::default(), [Epoch(1), Epoch(second_epoch)], STAYS_MS[0].0);
        let mut world =
            World { fleet, epochs, dates_goodbyes, words: Vec::new(), now_ms, has_taken_first_goodbye: false };
        if is_listed_in_time {
            world.take(Word::Registration(0));
        }
        assert!(world.explore(&words, MOST_WORDS, is_listed_in_time) > words.len().pow(MOST_WORDS as u32));
    }
}

#[test]
fn no_order_of_goodbyes_and_stays_drops_a_stay_or_undoes_the_last_goodbye() {
    check_every_order(true);
}

#[test]
#[should_panic(expected = "a stay is dropped")]
fn a_goodbye_that_is_dated_by_its_arrival_is_caught() {
    check_every_order(false);
}
