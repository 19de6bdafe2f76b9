//! Adds up the hosts' reports of the last few intervals into [slices](backtrail_query::slices), for store nodes to fetch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use backtrail_model::rates::{INTERVAL_MS, KEPT_REPORTS, RateReport, ReportId};
use backtrail_model::{HostId, OperationKey, Text};
use backtrail_query::slices::{Coverage, ENTRIES, Listing, Slice, Unreported};
use backtrail_wire::inquiry::{Period, SliceQuestion};
use backtrail_wire::tagged;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};

/// At each tick, one in [`PHASES`] of the hosts that owe a report is asked, so that their answers do not all come at once.
pub(super) const TICK: Duration = Duration::from_millis(250);
const PHASES: u64 = 4;
/// By this time after an interval's end, every host has closed it.
const CLOSING_MS: u64 = 300;
/// A slice is listed once no host owes it a report, or else this long after its end.
const PATIENCE_MS: u64 = 3_000;
const KEPT_MS: u64 = (KEPT_REPORTS as u64 + 6) * INTERVAL_MS;
const MOST_SERVICES: usize = 16_384;

type Roster = Arc<[(HostId, Text)]>;

#[derive(Default)]
pub(super) struct Sums {
    holder: u64,
    unix_ms: u64,
    /// The start of the newest interval that had ended when the roster was read.
    due_unix_ms: u64,
    /// The hosts of that roster, and with them in `roster` those that have just left, perhaps without their last report.
    present: Vec<(HostId, Text)>,
    roster: Roster,
    names: HashMap<(Text, OperationKey), Text>,
    /// Each host's last report, and its start.
    cursors: HashMap<HostId, (ReportId, u64)>,
    intervals: BTreeMap<u64, Interval>,
}

struct Interval {
    slice: Slice,
    /// The hosts that should report.
    roster: Roster,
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
        self.due_unix_ms != self.newest_ended_unix_ms()
    }

    pub(super) fn set_fleet(&mut self, roster: Vec<(HostId, Text)>, names: Vec<((Text, OperationKey), Text)>) {
        let former = std::mem::replace(&mut self.present, roster.clone());
        let roster = Vec::from_iter(BTreeMap::from_iter(former.into_iter().chain(roster)));
        self.cursors = roster.iter().filter_map(|&(host, _)| Some((host, *self.cursors.get(&host)?))).collect();
        (self.roster, self.names) = (roster.into(), names.into_iter().collect());
        self.due_unix_ms = self.newest_ended_unix_ms();
    }

    /// The hosts to ask at this tick, each with its last report.
    pub(super) fn owing(&self, tick: u64) -> Vec<(HostId, Option<ReportId>)> {
        let in_phase = self.roster.iter().filter(|(host, _)| (host.0 >> 32) % PHASES == tick % PHASES);
        let cursors = in_phase.map(|&(host, _)| (host, self.cursors.get(&host)));
        let owing = cursors
            .filter(|(_, last)| last.is_none_or(|(_, start)| !(self.due_unix_ms..=self.unix_ms).contains(start)));
        owing.map(|(host, last)| (host, last.map(|&(id, _)| id))).collect()
    }

    pub(super) fn add(&mut self, host: HostId, report: &RateReport) {
        let start_unix_ms = report.start_unix_ms / INTERVAL_MS * INTERVAL_MS;
        self.cursors.insert(host, (report.id, start_unix_ms));
        if start_unix_ms.abs_diff(self.unix_ms) > KEPT_MS {
            return;
        }
        let interval = self.intervals.entry(start_unix_ms).or_insert_with(|| {
            let period = Period { length_ms: INTERVAL_MS, start_unix_ms };
            let coverage = Coverage { period, counted_ms: INTERVAL_MS, ..Coverage::default() };
            let (slice, roster) = (Slice { coverage, ..Slice::default() }, self.roster.clone());
            Interval { slice, roster, counted: HashSet::default(), is_whole: HashMap::default(), encoded: None }
        });
        if !interval.counted.insert((host, report.id)) {
            return;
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
                slice.operation(&Text::const_new(ENTRIES), OperationKey::OTHERS).1.requests.add(&row.requests);
            }
        }
    }

    pub(super) fn answer(&mut self, question: &SliceQuestion) -> Vec<u8> {
        match question {
            &SliceQuestion::List { since_unix_ms } => {
                let is_ready = |it: &&Interval| {
                    it.is_whole.len() >= it.roster.len()
                        || self.unix_ms >= it.slice.coverage.period.end_unix_ms() + PATIENCE_MS
                };
                let ready = self.intervals.range(since_unix_ms..).map(|(_, interval)| interval).filter(is_ready);
                let slices = ready.map(|it| (it.slice.coverage.period, it.slice.coverage.reports)).collect();
                tagged::encode(&Listing { holder: self.holder, slices })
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
    fn encoded(&mut self, names: &HashMap<(Text, OperationKey), Text>) -> Bytes {
        let encode = || {
            let unreported = self.roster.iter().filter(|(host, _)| self.is_whole.get(host) != Some(&true));
            self.slice.coverage.unreported = Unreported::of(unreported.map(|(_, name)| name.clone()).collect());
            for (service, operations) in &mut self.slice.services {
                operations.iter_mut().for_each(|(&key, it)| it.name = names.get(&(service.clone(), key)).cloned());
            }
            self.slice.encode().into()
        };
        self.encoded.get_or_insert_with(encode).clone()
    }
}

#[test]
fn a_report_counts_once_and_hosts_with_no_whole_report_are_named() {
    use backtrail_model::rates::{RateRow, Requests};

    let (mut sums, [a, b, c]) = (Sums::new(7), ["a", "b", "c"].map(HostId::of));
    assert!(sums.set_time(111_000));
    sums.set_fleet(vec![(a, "a".into()), (b, "b".into()), (c, "c".into())], Vec::new());
    // The third host leaves the fleet.
    sums.set_fleet(vec![(a, "a".into()), (b, "b".into())], Vec::new());
    let row = RateRow { service: "rates".into(), requests: Requests { count: 5, ..<_>::default() }, ..<_>::default() };
    for (host, run, is_whole) in [(a, 1, true), (a, 1, true), (b, 1, false), (b, 2, false)] {
        let id = ReportId { run, sequence: 0 };
        sums.add(host, &RateReport { id, start_unix_ms: 100_000, is_whole, rows: vec![row.clone()] });
    }
    assert_eq!(Vec::from_iter((0..PHASES).flat_map(|tick| sums.owing(tick))), [(c, None)]);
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
