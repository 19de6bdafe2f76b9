//! `backtrail search`: stored traces, or their kinds of failure.

use std::io::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use backtrail_model::Category;
use serde::Deserialize;

use super::client::{Client, ClientArgs, print_json};
use super::doubt::{self, MayLack};
use super::matched::Matched;
use super::text::{self, harmless, table};

const MOST_BARS: usize = 24;

#[derive(clap::Args)]
pub struct Args {
    /// Traces with spans that match this query, such as '{ resource.service.name = "rates" && duration > 1s }'
    #[arg(value_name = "TRACEQL")]
    query: Option<String>,

    /// Traces with a span of this service
    #[arg(long)]
    service: Option<String>,

    /// Traces with a span of this name
    #[arg(long)]
    operation: Option<String>,

    /// Traces that ran on this host; with --service, whose service did
    #[arg(long)]
    host: Option<String>,

    /// Traces with such an attribute: key=value, key!=value, key^=prefix, or key>5 with <, <=, > or >=. Repeatable
    #[arg(long, value_name = "FILTER")]
    attribute: Vec<String>,

    /// Traces that were kept for this reason
    #[arg(long, value_parser = Category::ALL.map(Category::name))]
    class: Option<String>,

    /// Traces for which this rule fired
    #[arg(long, value_name = "NAME")]
    rule: Option<String>,

    /// Traces with this verdict
    #[arg(long, value_parser = ["complete", "unverified", "partial"])]
    verdict: Option<String>,

    /// Unverified traces that may lack a callee (near), or whose known calls are all accounted for (remote)
    #[arg(long, value_parser = ["near", "remote"])]
    doubt: Option<String>,

    /// Traces of this kind of failure, as --kinds lists it
    #[arg(long, value_name = "ID")]
    kind: Option<String>,

    /// Traces that lasted at least this long, such as 250ms
    #[arg(long, value_name = "DURATION")]
    min_duration: Option<String>,

    /// Traces that lasted at most this long
    #[arg(long, value_name = "DURATION")]
    max_duration: Option<String>,

    /// Traces active from this time on: 15m (ago), 02:40 (the last such time in UTC), or RFC 3339
    #[arg(long, visible_alias = "since", value_name = "TIME")]
    start: Option<String>,

    /// Traces active before this time. After --start, 02:55 is the next such time
    #[arg(long, visible_alias = "until", value_name = "TIME")]
    end: Option<String>,

    /// The most lines to print
    #[arg(long, value_name = "N", default_value_t = 20)]
    limit: usize,

    /// List the newest traces first (time), or the longest (duration)
    #[arg(long, value_parser = ["time", "duration"], conflicts_with_all = ["kinds", "by", "distinctive"])]
    sort: Option<String>,

    /// How many of each trace's matching spans to show, longest first [default: 3]
    #[arg(long, value_name = "N", requires = "query", conflicts_with_all = ["kinds", "by", "distinctive"])]
    spans: Option<usize>,

    /// Go on from where an earlier search stopped
    #[arg(long, value_name = "NEXT", conflicts_with = "kinds", allow_hyphen_values = true)]
    page: Option<String>,

    /// With --json, also list the traces that are settling and not yet stored. Text always lists them
    #[arg(long, conflicts_with = "kinds")]
    draft: bool,

    /// Count all matching traces by their cause, over time
    #[arg(long)]
    kinds: bool,

    /// Count the matching traces by their cause's host, service, operation or dependency, or by an attribute such as service.version
    #[arg(long, value_name = "KEY", conflicts_with_all = ["kinds", "page", "draft"])]
    by: Option<String>,

    /// Show the values that set the matching traces apart from usual requests
    #[arg(long, conflicts_with_all = ["kinds", "page", "draft", "by"])]
    distinctive: bool,

    /// Delete all stored traces that match, for good. Run the search without it first
    #[arg(long, conflicts_with_all = ["kinds", "page", "draft", "by", "distinctive", "limit", "sort", "spans"])]
    delete: bool,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
pub struct Summary {
    pub trace_id: String,
    /// `None` for a draft.
    pub revision: Option<u32>,
    pub verdict: String,
    doubt: Option<String>,
    #[serde(default)]
    pub may_lack: Vec<MayLack>,
    pub service: String,
    pub operation: String,
    pub start: String,
    pub duration_ns: u64,
    pub span_count: u64,
    pub host_count: u64,
    class: String,
    pub cause: Cause,
    time: String,
    pub response_ns: Option<u64>,
    pub longest_wait: Option<Wait>,
    matched: Option<Matched>,
}

pub fn draft() -> (&'static str, String) {
    ("draft", "true".into())
}

impl Summary {
    /// The parameter that reads its spans again. A draft's gives revision 1 once that is stored.
    pub fn same_revision(&self) -> (&'static str, String) {
        self.revision.map_or_else(draft, |revision| ("revision", revision.to_string()))
    }

    /// What an `unverified` verdict means for this trace.
    pub fn describe_doubt(&self) -> String {
        doubt::headline(self.doubt.as_deref(), &self.may_lack)
    }
}

/// The cause of a trace, or of a kind of traces.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Cause {
    basis: String,
    service: String,
    operation: String,
    error: String,
    pub host: Option<String>,
    pub span_id: Option<String>,
    approximate: bool,
    timed_out: bool,
    dependency: Option<String>,
    /// Given for a kind, whose other traces may have waited for others.
    example_dependency: Option<String>,
    pub pod: Option<Pod>,
}

#[derive(Deserialize)]
pub struct Pod {
    name: String,
    namespace: Option<String>,
    workload: Option<String>,
}

impl Pod {
    pub fn describe(&self) -> String {
        let namespace = self.namespace.as_ref().map(|namespace| format!("{namespace}/")).unwrap_or_default();
        let workload = self.workload.as_ref().map(|workload| format!(" of {workload}")).unwrap_or_default();
        format!(", in pod {namespace}{}{workload}", self.name)
    }
}

impl Cause {
    pub fn describe(&self) -> String {
        let place = format!("{} {}", self.service, self.operation);
        match (&*self.basis, &*self.error) {
            (_, error) if self.timed_out => format!("{place}: did not answer in time ({error})"),
            ("missing", "") => format!("{place}: missing"),
            ("missing", error) => format!("{place}: missing ({error})"),
            ("wait", _) => match (&self.dependency, &self.example_dependency) {
                (Some(dependency), _) => format!("{place}: waited for {dependency}"),
                (_, Some(dependency)) => format!("{place}: the newest waited for {dependency}"),
                _ => format!("{place}: longest wait"),
            },
            (_, error) if self.approximate => format!("{place}: {error}, or its callee"),
            (_, "") => place,
            (_, error) => format!("{place}: {error}"),
        }
    }
}

#[derive(Deserialize)]
pub struct Wait {
    pub service: String,
    pub operation: String,
    pub duration_ns: u64,
    pub least_ns: Option<u64>,
}

#[derive(Deserialize)]
struct Kind {
    kind: String,
    class: String,
    #[serde(flatten)]
    cause: Cause,
    count: u64,
    partial: u64,
    first: String,
    last: String,
    counts: Vec<u64>,
}

#[derive(Default, Deserialize)]
struct Timeline {
    start: String,
    step_ns: u64,
    counts: Vec<u64>,
}

/// An answer to either request.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Found {
    traces: Vec<Summary>,
    next: Option<String>,
    kinds: Vec<Kind>,
    timeline: Timeline,
    total: u64,
    unconfirmed: u64,
    unread: u64,
    short_by: u64,
    searched_back_to: Option<String>,
    unreachable_shards: Vec<Unreachable>,
    maybe_lost_shards: Vec<u32>,
    unsearched_drafts: bool,
    undecided: Option<Undecided>,
    expired_before: Option<String>,
    #[serde(flatten)]
    breakdown: super::breakdown::Breakdown,
}

/// The traces that a search for errors would match, but for their class.
#[derive(Deserialize)]
struct Undecided {
    count: u64,
    exact: bool,
}

#[derive(Deserialize)]
struct Unreachable {
    shard: u32,
    error: String,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    let (start, end) = api_times(args.start, args.end, SystemTime::now());
    let has_range = start.is_some() || end.is_some();
    let is_breakdown = args.by.is_some() || args.distinctive;
    let filters = [
        ("q", args.query),
        ("sort", args.sort),
        ("spans", args.spans.map(|spans| spans.to_string())),
        ("service", args.service),
        ("operation", args.operation),
        ("host", args.host),
        ("class", args.class),
        ("rule", args.rule),
        ("verdict", args.verdict),
        ("doubt", args.doubt),
        ("kind", args.kind),
        ("min_duration", args.min_duration),
        ("max_duration", args.max_duration),
        ("start", start),
        ("end", end),
        ("limit", Some(args.limit.to_string())),
        ("page", args.page),
        ("by", args.by),
    ];
    let filters = filters.into_iter().filter_map(|(name, value)| Some((name, value?)));
    let mut query: Vec<_> = filters.chain(args.attribute.into_iter().map(|pair| ("attribute", pair))).collect();
    if args.delete {
        return super::lifetime::delete_matching(&client, query, args.client.json).await;
    }
    query.extend((args.draft || !(args.kinds || is_breakdown || args.client.json)).then(draft));
    let path = if args.kinds { "kinds" } else { "traces" };
    let path = if is_breakdown { "breakdown" } else { path };
    if args.client.json {
        return print_json(client.get(path, &query).await?.error_for_status()?).await;
    }
    let found: Found = client.read(path, &query).await?;
    write!(std::io::stdout(), "{}", if is_breakdown { found.breakdown.text(found.total) } else { found.table() })?;
    found.asides(has_range).iter().for_each(|line| eprintln!("{line}"));
    if let Some(next) = &found.next {
        eprintln!("To go on, add --page {}", harmless(next));
    }
    if found.unconfirmed > 0 {
        eprintln!("warning: {} traces were counted by the index alone, and a few may not match", found.unconfirmed);
    }
    if found.unread > 0 {
        eprintln!("warning: time ran out, and up to {} more traces may match. Choose a shorter range", found.unread);
    }
    if found.short_by > 0 {
        eprintln!("warning: there were too many kinds to count each, so any may lack up to {} traces", found.short_by);
    }
    if let Some(time) = &found.searched_back_to {
        eprintln!("warning: time ran out, and traces from before {} may be missing", harmless(time));
    }
    if found.unsearched_drafts {
        eprintln!("warning: some traces of the last few seconds are not stored yet, and were not searched");
    }
    if !found.maybe_lost_shards.is_empty() {
        eprintln!("warning: shards {:?} may have lost traces of this time", found.maybe_lost_shards);
    }
    for Unreachable { shard, error } in &found.unreachable_shards {
        eprintln!("warning: the traces of shard {shard} are missing from this answer: {}", harmless(error));
    }
    Ok(())
}

impl Found {
    /// A search with no range always reaches past the retention, which matters only if it finds nothing.
    fn asides(&self, has_range: bool) -> Vec<String> {
        let undecided = self.undecided.as_ref().and_then(|&Undecided { count, exact }| match (count, exact) {
            (0, true) => None,
            (0, false) => Some("Undecided traces could not all be counted".into()),
            (_, true) => Some(format!("This leaves out {}", text::count(count, "undecided trace"))),
            (_, false) => Some(format!("This leaves out about {}, or more", text::count(count, "undecided trace"))),
        });
        let undecided = undecided.map(|text| format!("{text}. Those may have failed too: use --class undecided."));
        let expiry = self.expired_before.as_ref().filter(|_| has_range || self.traces.is_empty() && self.total == 0);
        let expiry = expiry.map(|time| format!("The retention keeps no traces from before {} UTC.", text::time(time)));
        undecided.into_iter().chain(expiry).collect()
    }

    fn table(&self) -> String {
        if !self.kinds.is_empty() {
            return self.kinds_table();
        } else if self.traces.is_empty() {
            let is_whole = self.next.is_none() && self.unread == 0;
            return if is_whole { "No trace found.\n" } else { "No trace found in the time that a search has.\n" }
                .into();
        }
        let row = |trace: &Summary| {
            [
                trace.trace_id.clone(),
                text::time(&trace.time),
                text::duration(trace.duration_ns),
                trace.class.clone(),
                trace.verdict.clone() + &trace.doubt.as_ref().map(|doubt| format!(", {doubt}")).unwrap_or_default(),
                trace.revision.map_or("settling".into(), |revision| revision.to_string()),
                format!("{} {}", trace.service, trace.operation),
                trace.cause.describe(),
            ]
        };
        let headings = ["TRACE", "TIME (UTC)", "TOOK", "CLASS", "VERDICT", "REV", "REQUEST", "CAUSE"];
        let under = [None].into_iter().chain(self.traces.iter().map(|trace| trace.matched.as_ref()));
        let with_spans =
            |(line, matched): (&str, Option<_>)| line.to_owned() + &matched.map(Matched::lines).unwrap_or_default();
        table(headings, self.traces.iter().map(row)).split_inclusive('\n').zip(under).map(with_spans).collect()
    }

    fn kinds_table(&self) -> String {
        let buckets_per_bar = self.timeline.counts.len().div_ceil(MOST_BARS).max(1);
        let row = |kind: &Kind| {
            [
                kind.count.to_string(),
                kind.partial.to_string(),
                kind.class.clone(),
                text::time(&kind.first),
                text::time(&kind.last),
                text::bars(&kind.counts.chunks(buckets_per_bar).map(|counts| counts.iter().sum()).collect::<Vec<_>>()),
                kind.kind.clone(),
                kind.cause.describe(),
            ]
        };
        let headings = ["TRACES", "PARTIAL", "CLASS", "FIRST (UTC)", "LAST (UTC)", "OVER TIME", "KIND", "CAUSE"];
        let others = match self.total.saturating_sub(self.kinds.iter().map(|kind| kind.count).sum()) {
            0 => String::new(),
            others => format!(", {others} of other kinds"),
        };
        format!(
            "{}{}{others}. Each bar is {}, from {} UTC.\n",
            table(headings, self.kinds.iter().map(row)),
            text::count(self.total, "trace"),
            text::duration(self.timeline.step_ns.saturating_mul(buckets_per_bar as u64)),
            text::time(&self.timeline.start),
        )
    }
}

/// Dates the times of day: the start is the last such time, and the end is the first one after that start. The API
/// reads every other form.
pub fn api_times(start: Option<String>, end: Option<String>, now: SystemTime) -> (Option<String>, Option<String>) {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    let last_by = |text: &str, limit: SystemTime| {
        let (second, limit) = (second_of_day(text)?, limit.duration_since(UNIX_EPOCH).ok()?.as_secs());
        Some(UNIX_EPOCH + Duration::from_secs(limit.checked_sub((limit + DAY.as_secs() - second) % DAY.as_secs())?))
    };
    let since = start.as_deref().and_then(|text| {
        let now_ns = now.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64;
        last_by(text, now).or_else(|| Some(UNIX_EPOCH + Duration::from_nanos(backtrail_api::time_ns(text, now_ns)?)))
    });
    let dated = |text: String, limit| {
        last_by(&text, limit)
            .and_then(|time| jiff::Timestamp::try_from(time).ok())
            .map_or(text, |time| time.to_string())
    };
    (start.map(|text| dated(text, now)), end.map(|text| dated(text, since.map_or(now, |since| since + DAY))))
}

fn second_of_day(text: &str) -> Option<u64> {
    match *text.split(':').map(|part| part.parse().ok()).collect::<Option<Vec<u64>>>()? {
        [hour @ ..24, minute @ ..60] => Some((hour * 60 + minute) * 60),
        [hour @ ..24, minute @ ..60, second @ ..60] => Some((hour * 60 + minute) * 60 + second),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn at_three(start: Option<&str>, end: Option<&str>) -> (Option<String>, Option<String>) {
        api_times(
            start.map(String::from),
            end.map(String::from),
            humantime::parse_rfc3339("2027-01-05T03:00:00Z").unwrap(),
        )
    }

    #[test]
    fn a_time_of_day_is_the_last_one_that_has_passed() {
        let read = ["02:40", "23:59:30", "3:00", "15m", "25:00"].map(|text| at_three(Some(text), None).0.unwrap());
        assert_eq!(read, ["2027-01-05T02:40:00Z", "2027-01-04T23:59:30Z", "2027-01-05T03:00:00Z", "15m", "25:00"]);
        assert_eq!(at_three(None, Some("03:05")).1.unwrap(), "2027-01-04T03:05:00Z");
    }

    #[test]
    fn an_end_is_the_first_such_time_after_the_start() {
        let read = ["02:57", "15m", "23:00", "2027-01-02T01:00:00Z"]
            .map(|start| at_three(Some(start), Some("03:05")).1.unwrap());
        assert_eq!(
            read,
            ["2027-01-05T03:05:00Z", "2027-01-05T03:05:00Z", "2027-01-05T03:05:00Z", "2027-01-02T03:05:00Z"]
        );
    }

    #[test]
    fn an_end_after_a_bare_date_is_on_that_day() {
        assert_eq!(at_three(Some("2027-01-02"), Some("09:00")).1.unwrap(), "2027-01-02T09:00:00Z");
    }

    #[test]
    fn a_start_may_have_an_offset_or_lie_at_the_end_of_time() {
        assert_eq!(at_three(Some("2027-01-02T02:00:00+01:00"), Some("01:10")).1.unwrap(), "2027-01-02T01:10:00Z");
        assert!(at_three(Some("9999-12-31T23:00:00Z"), Some("02:55")).1.is_some());
    }

    #[test]
    fn a_search_tells_of_undecided_traces_and_of_the_retention() {
        let answer =
            json!({"total": 1, "undecided": {"count": 2, "exact": true}, "expired_before": "2027-01-05T02:40:00Z"});
        let found: Found = serde_json::from_value(answer).unwrap();
        let expected = [
            "This leaves out 2 undecided traces. Those may have failed too: use --class undecided.",
            "The retention keeps no traces from before 2027-01-05 02:40:00 UTC.",
        ];
        assert_eq!(found.asides(true), expected);
        assert_eq!(found.asides(false), expected[..1]);
    }

    #[test]
    fn kinds_show_each_cause_with_its_count_and_times() {
        let kind = |basis, error, counts: [u64; 4]| {
            json!({"kind": "9c1d", "class": "error", "basis": basis, "service": "rates", "operation": "GET", "error": error,
                "count": counts.iter().sum::<u64>(), "partial": 0, "first": "2027-01-05T02:40:00Z", "last": "2027-01-05T02:43:09Z", "counts": counts})
        };
        let kinds = [kind("missing", "refused", [1, 2999, 0, 0]), kind("failure", "KeyError", [2; 4])];
        let timeline =
            json!({"start": "2027-01-05T02:40:00Z", "step_ns": 60_000_000_000u64, "counts": [3, 3001, 2, 9]});
        let found: Found =
            serde_json::from_value(json!({"kinds": kinds, "timeline": timeline, "total": 3015})).unwrap();
        let expected = "
TRACES  PARTIAL  CLASS  FIRST (UTC)          LAST (UTC)           OVER TIME  KIND  CAUSE
3000    0        error  2027-01-05 02:40:00  2027-01-05 02:43:09  ▁█··       9c1d  rates GET: missing (refused)
8       0        error  2027-01-05 02:40:00  2027-01-05 02:43:09  ████       9c1d  rates GET: KeyError
3015 traces, 7 of other kinds. Each bar is 1.00 min, from 2027-01-05 02:40:00 UTC.
";
        assert_eq!(found.table(), expected[1..]);
    }
}
