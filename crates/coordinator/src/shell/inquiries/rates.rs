//! Adds up the hosts' reports of the last few intervals into [slices](backtrail_query::slices), for store nodes to fetch.

use std::collections::BTreeMap;
use std::time::Duration;

use backtrail_model::rates::{Amendment, INTERVAL_MS, KEPT_REPORTS, RateReport, ReportId};
use backtrail_model::{HostId, OperationKey, Text};
use backtrail_query::slices::{Coverage, DOUBTFUL_ENTRIES, ENTRIES, Latecomer, Listing, Slice, Unreported};
use backtrail_wire::inquiry::{Period, SliceQuestion};
use backtrail_wire::tagged;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use crate::coordinator::Member;

/// At each tick, one in [`PHASES`] of the hosts that owe a report is asked, so that their answers do not all come at once.
pub(super) const TICK: Duration = Duration::from_millis(250);
const PHASES: u64 = 4;
/// By this time after an interval's end, every host has closed it.
const CLOSING_MS: u64 = 300;
/// A slice is listed once no host owes it a report, or else this long after its end.
const PATIENCE_MS: u64 = 3_000;
const KEPT_MS: u64 = (KEPT_REPORTS as u64 + 6) * INTERVAL_MS;
const MOST_SERVICES: usize = 16_384;

#[derive(Default)]
pub(super) struct Sums {
    holder: u64,
    unix_ms: u64,
    /// The start of the newest interval that had ended when the roster was read.
    due_unix_ms: u64,
    members: HashMap<HostId, Member>,
    names: HashMap<(Text, OperationKey), Text>,
    /// Each host's last report, and its start.
    cursors: HashMap<HostId, (ReportId, u64)>,
    intervals: BTreeMap<u64, Interval>,
    /// Each with the time at which it was heard of.
    latecomers: HashMap<Latecomer, u64>,
}

#[derive(Default)]
struct Interval {
    slice: Slice,
    /// The hosts that were in the fleet for any of its time. `None` until a roster has been read after its end.
    expected: Option<HashMap<HostId, Text>>,
    counted: HashSet<(HostId, ReportId)>,
    /// For each host that has reported, whether all its reports are whole.
    is_whole: HashMap<HostId, bool>,
    encoded: Option<Bytes>,
}

impl Sums {
    pub(super) fn new(holder: u64) -> Self {
        Self { holder, ..Self::default() }
    }

    fn newest_ended_unix_ms(&self) -> u64 {
        self.unix_ms.saturating_sub(INTERVAL_MS + CLOSING_MS) / INTERVAL_MS * INTERVAL_MS
    }

    /// Takes the store's time, and returns whether [`Self::set_fleet`] is due.
    pub(super) fn set_time(&mut self, unix_ms: u64) -> bool {
        self.unix_ms = unix_ms;
        self.intervals.retain(|start, _| start.abs_diff(unix_ms) <= KEPT_MS);
        self.latecomers.retain(|_, heard| heard.abs_diff(unix_ms) <= KEPT_MS);
        self.due_unix_ms != self.newest_ended_unix_ms()
    }

    pub(super) fn set_fleet(&mut self, members: Vec<(HostId, Member)>, names: Vec<((Text, OperationKey), Text)>) {
        self.due_unix_ms = self.newest_ended_unix_ms();
        let oldest_unix_ms = self.unix_ms.saturating_sub(KEPT_MS).next_multiple_of(INTERVAL_MS);
        for start in (oldest_unix_ms..=self.due_unix_ms).step_by(INTERVAL_MS as usize) {
            self.intervals.entry(start).or_insert_with(|| Interval::new(start)).expect(&members, &self.members);
        }
        (self.members, self.names) = (members.into_iter().collect(), names.into_iter().collect());
        self.cursors.retain(|host, _| self.members.contains_key(host));
    }

    /// The hosts to ask at this tick, each with its last report.
    pub(super) fn owing(&self, tick: u64) -> Vec<(HostId, Option<ReportId>)> {
        let present = self.members.iter().filter(|(_, member)| member.left_unix_ms.is_none());
        let in_phase = present.filter(|(host, _)| (host.0 >> 32) % PHASES == tick % PHASES);
        let cursors = in_phase.map(|(&host, _)| (host, self.cursors.get(&host)));
        let owing = cursors
            .filter(|(_, last)| last.is_none_or(|(_, start)| !(self.due_unix_ms..=self.unix_ms).contains(start)));
        owing.map(|(host, last)| (host, last.map(|&(id, _)| id))).collect()
    }

    pub(super) fn add(&mut self, host: HostId, report: &RateReport) {
        let start_unix_ms = report.start_unix_ms / INTERVAL_MS * INTERVAL_MS;
        self.cursors.insert(host, (report.id, start_unix_ms));
        if let Some((since_unix_ms, member)) = report.unreported_since_unix_ms.zip(self.members.get(&host)) {
            let starts_unix_ms = since_unix_ms / INTERVAL_MS * INTERVAL_MS..start_unix_ms;
            self.latecomers.insert(Latecomer { name: member.name.clone(), starts_unix_ms }, self.unix_ms);
        }
        if start_unix_ms.abs_diff(self.unix_ms) > KEPT_MS {
            return;
        }
        let interval = self.intervals.entry(start_unix_ms).or_insert_with(|| Interval::new(start_unix_ms));
        if !interval.counted.insert((host, report.id)) {
            return;
        }
        if let (Some(expected), Some(member)) = (&mut interval.expected, self.members.get(&host)) {
            expected.entry(host).or_insert_with(|| member.name.clone());
        }
        let (slice, is_whole) = (&mut interval.slice, interval.is_whole.entry(host).or_insert(true));
        *is_whole &= report.is_whole;
        slice.coverage.reports += 1;
        interval.encoded = None;
        for row in &report.rows {
            if slice.services.len() >= MOST_SERVICES && !slice.services.contains_key(&row.service) {
                *is_whole = false;
                continue;
            }
            slice.operation(&row.service, row.operation).1.requests.add(&row.requests);
            if row.is_entry {
                let part = if row.is_doubtful { DOUBTFUL_ENTRIES } else { ENTRIES };
                slice.operation(&Text::const_new(part), OperationKey::OTHERS).1.requests.add(&row.requests);
            }
        }
        for Amendment { start_unix_ms, requests, were_entries } in &report.amendments {
            if let Some(Interval { slice, encoded, is_whole, .. }) = self.intervals.get_mut(start_unix_ms) {
                if *were_entries && is_whole.contains_key(&host) {
                    slice.operation(&Text::const_new(ENTRIES), OperationKey::OTHERS).1.requests.remove(requests);
                }
                slice.operation(&Text::const_new(DOUBTFUL_ENTRIES), OperationKey::OTHERS).1.requests.add(requests);
                (slice.coverage.reports, *encoded) = (slice.coverage.reports + 1, None);
            }
        }
    }

    pub(super) fn answer(&mut self, question: &SliceQuestion) -> Vec<u8> {
        match question {
            &SliceQuestion::List { since_unix_ms } => {
                let is_ready = |it: &&Interval| {
                    let is_overdue = self.unix_ms >= it.slice.coverage.period.end_unix_ms() + PATIENCE_MS;
                    let expected = it.expected.as_ref().filter(|_| !it.counted.is_empty());
                    expected.is_some_and(|hosts| is_overdue || hosts.keys().all(|host| it.is_whole.contains_key(host)))
                };
                let ready = self.intervals.range(since_unix_ms..).map(|(_, interval)| interval).filter(is_ready);
                let slices = ready.map(|it| (it.slice.coverage.period, it.slice.coverage.reports)).collect();
                let latecomers = self.latecomers.keys().cloned().collect();
                tagged::encode(&Listing { holder: self.holder, slices, latecomers })
            }
            SliceQuestion::Read { holder, periods } => {
                let intervals = self.intervals.values_mut();
                let wanted =
                    intervals.filter(|it| *holder == self.holder && periods.contains(&it.slice.coverage.period));
                tagged::encode(&Vec::from_iter(wanted.map(|interval| interval.encoded(&self.names))))
            }
        }
    }
}

impl Interval {
    fn new(start_unix_ms: u64) -> Self {
        let period = Period { length_ms: INTERVAL_MS, start_unix_ms };
        let coverage = Coverage { period, counted_ms: INTERVAL_MS, ..Coverage::default() };
        Self { slice: Slice { coverage, ..Slice::default() }, ..Self::default() }
    }

    /// Takes a roster from after the interval's end. A later one can only add hosts that the `former` one lacked.
    fn expect(&mut self, members: &[(HostId, Member)], former: &HashMap<HostId, Member>) {
        let (period, is_first) = (self.slice.coverage.period, self.expected.is_none());
        let expected = self.expected.get_or_insert_default();
        let before = expected.len();
        for (host, member) in members.iter().filter(|(host, _)| is_first || !former.contains_key(host)) {
            let had_joined = member.joined_unix_ms.map_or(is_first, |unix_ms| unix_ms < period.end_unix_ms());
            let had_left = member.left_unix_ms.is_some_and(|unix_ms| unix_ms < period.start_unix_ms);
            if had_joined && !had_left || self.is_whole.contains_key(host) {
                expected.insert(*host, member.name.clone());
            }
        }
        // Store nodes may hold a version that does not name these hosts, and take only one with more reports.
        self.slice.coverage.reports += u64::from(!is_first && expected.len() > before);
        self.encoded.take_if(|_| expected.len() > before);
    }

    fn encoded(&mut self, names: &HashMap<(Text, OperationKey), Text>) -> Bytes {
        let encode = || {
            let unreported = self.expected.iter().flatten().filter(|(host, _)| self.is_whole.get(host) != Some(&true));
            self.slice.coverage.unreported = Unreported::of(unreported.map(|(_, name)| name.clone()).collect());
            for (service, operations) in &mut self.slice.services {
                operations.iter_mut().for_each(|(&key, it)| it.name = names.get(&(service.clone(), key)).cloned());
            }
            self.slice.encode().into()
        };
        self.encoded.get_or_insert_with(encode).clone()
    }
}

#[cfg(test)]
fn member(name: &str, joined_unix_ms: Option<u64>, left_unix_ms: Option<u64>) -> (HostId, Member) {
    (HostId::of(name), Member { name: name.into(), joined_unix_ms, left_unix_ms })
}

#[test]
fn a_new_coordinator_names_each_host_for_the_time_that_it_was_in_the_fleet() {
    let mut sums = Sums::new(7);
    let mut members = vec![member("a", None, None), member("left", None, Some(112_000))];
    sums.set_time(131_000);
    sums.set_fleet(members.clone(), Vec::new());
    let report = |start_unix_ms: u64, is_whole: bool| RateReport {
        id: ReportId { run: 1, sequence: start_unix_ms },
        start_unix_ms,
        is_whole,
        ..RateReport::default()
    };
    let starts = [100_000, 110_000, 120_000];
    starts.into_iter().for_each(|start| sums.add(HostId::of("a"), &report(start, true)));
    let versions = |sums: &mut Sums| {
        starts.map(|start| {
            let interval = sums.intervals.get_mut(&start).unwrap();
            interval.encoded(&sums.names);
            let Coverage { reports, unreported, .. } = &interval.slice.coverage;
            format!("{reports} {:?}", unreported.names)
        })
    };
    assert_eq!(versions(&mut sums), [r#"1 {"left"}"#, r#"1 {"left"}"#, "1 {}"]);
    // A host that has been cut off since it started is heard of at last.
    members.push(member("new", Some(125_000), None));
    sums.set_time(141_000);
    sums.set_fleet(members, Vec::new());
    assert_eq!(versions(&mut sums)[1..], [r#"1 {"left"}"#, r#"2 {"new"}"#]);
    sums.add(HostId::of("new"), &report(120_000, false));
    assert_eq!(versions(&mut sums)[2], r#"3 {"new"}"#);
}

#[test]
fn a_report_counts_once_and_hosts_with_no_whole_report_are_named() {
    use backtrail_model::rates::{RateRow, Requests};

    let (mut sums, [a, b, c]) = (Sums::new(7), ["a", "b", "c"].map(HostId::of));
    assert!(sums.set_time(111_000));
    sums.set_fleet(["a", "b", "c"].map(|name| member(name, None, None)).into(), Vec::new());
    let row = RateRow { service: "rates".into(), requests: Requests { count: 5, ..<_>::default() }, ..<_>::default() };
    for (host, run, is_whole) in [(a, 1, true), (a, 1, true), (b, 1, false), (b, 2, false)] {
        let id = ReportId { run, sequence: 0 };
        sums.add(host, &RateReport { id, start_unix_ms: 100_000, is_whole, rows: vec![row.clone()], ..<_>::default() });
    }
    assert_eq!(Vec::from_iter((0..PHASES).flat_map(|tick| sums.owing(tick))), [(c, None)]);
    // The third host leaves the fleet.
    sums.set_fleet(["a", "b"].map(|name| member(name, None, None)).into(), Vec::new());
    let list = |sums: &mut Sums| tagged::decode::<Listing>(&sums.answer(&SliceQuestion::List { since_unix_ms: 0 }));
    assert_eq!(list(&mut sums).unwrap().slices, []);
    sums.set_time(113_000);
    let [(period, 3)] = list(&mut sums).unwrap().slices[..] else { panic!("one slice has three reports") };
    let read: Vec<Bytes> =
        tagged::decode(&sums.answer(&SliceQuestion::Read { holder: 7, periods: vec![period] })).unwrap();
    let slice = Slice::read(std::io::Cursor::new(&read[0]), |_| true).unwrap();
    assert_eq!(slice.services["rates"][&OperationKey::OTHERS].requests.count, 15);
    assert_eq!(slice.coverage.unreported, Unreported::of(["b".into(), "c".into()].into()));
}

#[test]
fn a_host_that_is_first_heard_of_after_minutes_is_named_for_all_of_them() {
    let (mut sums, new) = (Sums::new(7), member("new", None, None));
    sums.set_time(401_000);
    sums.set_fleet(vec![new.clone()], Vec::new());
    sums.add(new.0, &RateReport { start_unix_ms: 280_000, unreported_since_unix_ms: Some(95_000), ..<_>::default() });
    let listing: Listing = tagged::decode(&sums.answer(&SliceQuestion::List { since_unix_ms: 0 })).unwrap();
    assert_eq!(listing.latecomers, [Latecomer { name: "new".into(), starts_unix_ms: 90_000..280_000 }]);
}

#[test]
fn an_amendment_gives_an_earlier_slice_a_later_version_with_doubtful_entries() {
    let (mut sums, host) = (Sums::new(7), member("a", None, None));
    sums.set_time(121_000);
    sums.set_fleet(vec![host.clone()], Vec::new());
    let report = |start_unix_ms, amendments| RateReport {
        id: ReportId { run: 1, sequence: start_unix_ms },
        start_unix_ms,
        amendments,
        ..<_>::default()
    };
    let read = |sums: &mut Sums| {
        let encoded = sums.intervals.get_mut(&100_000).unwrap().encoded(&sums.names);
        let slice = Slice::read(std::io::Cursor::new(&encoded), |_| true).unwrap();
        let parts = slice.services.iter().map(|(part, all)| (part.clone(), all[&OperationKey::OTHERS].requests.count));
        (slice.coverage.reports, Vec::from_iter(parts))
    };
    sums.add(host.0, &report(100_000, Vec::new()));
    assert_eq!(read(&mut sums), (1, Vec::new()));
    let requests = backtrail_model::rates::Requests { count: 5, ..<_>::default() };
    let next = report(110_000, vec![Amendment { start_unix_ms: 100_000, requests, were_entries: false }]);
    (0..2).for_each(|_| sums.add(host.0, &next));
    assert_eq!(read(&mut sums), (2, vec![(DOUBTFUL_ENTRIES.into(), 5)]));

    let some = |count| backtrail_model::rates::Requests { count, ..<_>::default() };
    let entries = &mut sums.intervals.get_mut(&100_000).unwrap().slice;
    entries.operation(&ENTRIES.into(), OperationKey::OTHERS).1.requests.add(&some(9));
    sums.add(
        host.0,
        &report(120_000, vec![Amendment { start_unix_ms: 100_000, requests: some(2), were_entries: true }]),
    );
    assert_eq!(read(&mut sums), (3, vec![(DOUBTFUL_ENTRIES.into(), 7), (ENTRIES.into(), 7)]));
}
