//! `backtrail trace`: one trace, as a waterfall.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use backtrail_model::TraceId;
use backtrail_node::parse;
use reqwest::{Response, StatusCode};
use serde::Deserialize;
use serde_json::Value;

use super::client::{Client, ClientArgs, Unavailable, decode, print_json};
use super::doubt::{self, MayLack};
use super::search::{Summary, Wait, draft};
use super::text::{self, count, harmless};
use super::waterfall::{Gap, Waterfall};

/// How long to wait for a trace that is being collected.
pub const COLLECTION_TIME: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(100);
const FAILURES_SHOWN: usize = 10;
/// The spans that are not drawn are searched for failures in pages of this many.
const PAGE_SPANS: usize = 200_000;

#[derive(clap::Args)]
pub struct Args {
    /// The trace's ID, or a whole traceparent
    id: TraceId,

    /// A revision's number, or `latest`. Revision 1 never changes; later ones add work that came late [default: 1]
    #[arg(long)]
    revision: Option<String>,

    /// Accept a draft, and do not wait until the trace is stored. Success is then no acknowledgement
    #[arg(long)]
    draft: bool,

    /// Wait this long for the trace to be stored. One that is being collected is always waited for
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse::duration)]
    wait: Duration,

    /// The most spans to draw. JSON has them all
    #[arg(long, value_name = "N", default_value_t = 2000)]
    limit: u64,

    /// Put its latest revision beside a usual trace of its operation, or beside this one, and mark the differences
    #[arg(long, value_name = "ID", conflicts_with_all = ["revision", "draft", "wait", "limit"])]
    compare: Option<Option<TraceId>>,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Deserialize)]
struct Heading {
    #[serde(flatten)]
    summary: Summary,
    latest_revision: Option<u32>,
    /// Null while the trace is kept. A node of an earlier release leaves it out.
    #[serde(default = "unsaid")]
    expires_at: Value,
    #[serde(default)]
    maybe_lost_revisions: bool,
    #[serde(default)]
    span_count_is_approximate: bool,
    triggers: Vec<Trigger>,
    #[serde(default)]
    trigger_count: usize,
    #[serde(default)]
    may_have_more_triggers: bool,
}

fn unsaid() -> Value {
    false.into()
}

#[derive(Deserialize)]
struct Trigger {
    host: String,
    class: String,
    #[serde(default)]
    undecided: bool,
    rule: String,
    error: String,
    threshold_ns: Option<u64>,
    related: Vec<String>,
    related_to: Option<String>,
}

impl Trigger {
    fn describe(&self) -> String {
        let threshold = self.threshold_ns.map(|ns| format!("over {}", text::duration(ns))).unwrap_or_default();
        let related_to = self.related_to.as_deref().unwrap_or_default();
        let reasons: Vec<&str> =
            [&*self.rule, &self.error, &threshold, related_to].into_iter().filter(|it| !it.is_empty()).collect();
        let reasons = if reasons.is_empty() { String::new() } else { format!(" ({})", reasons.join(": ")) };
        let related =
            if self.related.is_empty() { String::new() } else { format!(", with {}", self.related.join(" ")) };
        let class = if self.undecided { "undecided" } else { &self.class };
        format!("{class} trigger on {}{reasons}{related}", self.host)
    }
}

/// Text shows a draft first, if there is one. Unless `--draft` is given, the command succeeds only once the trace is stored.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&args.client)?;
    if let Some(with) = args.compare {
        return super::compare::run(&client, args.id, with, args.client.json).await;
    }
    let revision = Vec::from_iter(args.revision.clone().map(|revision| ("revision", revision)));
    let query = |takes_draft: bool| [revision.clone(), Vec::from_iter(takes_draft.then(draft))].concat();
    if args.client.json {
        return print_json(fetch(&client, args.id, "", &query(args.draft), args.wait, true).await?).await;
    }
    let read = async |takes_draft, wait| {
        let query = [query(takes_draft), vec![("limit", args.limit.to_string())]].concat();
        let outline = fetch(&client, args.id, "/outline", &query, wait, false).await?.bytes().await?;
        anyhow::Ok((serde_json::from_slice::<Heading>(&outline)?, serde_json::from_slice::<Waterfall>(&outline)?))
    };
    let (first, waterfall) = read(true, args.wait).await?;
    let shown = show(&client, args.id, &first, &waterfall).await;
    if first.summary.revision.is_some() || args.draft {
        return shown;
    }
    // A draft may vanish with its coordinator while it is being shown.
    let (stored, waterfall) = read(false, args.wait.max(COLLECTION_TIME)).await?;
    writeln!(std::io::stdout())?;
    if shown.is_err() || stored.summary.span_count != first.summary.span_count {
        return show(&client, args.id, &stored, &waterfall).await;
    }
    let (title, gaps) = (title(&stored.summary, &waterfall.gaps), list_gaps(&stored.summary, &waterfall.gaps));
    Ok(write!(std::io::stdout(), "{title}\nIt is stored with the spans above\n{gaps}")?)
}

async fn show(client: &Client, id: TraceId, heading: &Heading, waterfall: &Waterfall) -> anyhow::Result<()> {
    let mut out = std::io::stdout();
    writeln!(out, "{}\n{}", introduce(heading, &waterfall.gaps), waterfall.draw().trim_end())?;
    if waterfall.more_spans {
        let left = heading.summary.span_count.saturating_sub(waterfall.spans.len() as u64).max(1);
        writeln!(out, "  and {}: raise --limit, or open the web page", count(left, "more span"))?;
    }
    let (failed, total) = find_failures(client, id, &heading.summary, waterfall).await?;
    if total > 0 {
        writeln!(out, "\nFailed spans:")?;
    }
    for Failed { place, span_id, site, .. } in &failed {
        let query = [heading.summary.same_revision(), ("offset", place.to_string()), ("limit", "1".into())];
        let whole: Value = client.read(&format!("traces/{id}"), &query).await?;
        let span = &whole["resourceSpans"][0]["scopeSpans"][0]["spans"][0];
        ensure!(heading.summary.revision.is_some() || span["spanId"] == **span_id, "the draft has changed: try again");
        writeln!(out, "  {site}: {}", harmless(span["status"]["message"].as_str().unwrap_or("no message")))?;
    }
    if total > failed.len() {
        writeln!(out, "  and {} more", total - failed.len())?;
    }
    Ok(write!(out, "{}", list_gaps(&heading.summary, &waterfall.gaps))?)
}

fn list_gaps(summary: &Summary, gaps: &[Gap]) -> String {
    let (bystanders, own): (Vec<&Gap>, Vec<&Gap>) = gaps.iter().partition(|gap| gap.bystander);
    let section =
        |title: &str, lines: Vec<String>| (!lines.is_empty()).then(|| format!("{title}:\n  {}", lines.join("\n  ")));
    let sections = [
        section("May lack", summary.may_lack.iter().map(MayLack::describe).collect()),
        section("Gaps", own.into_iter().map(Gap::describe).collect()),
        (!bystanders.is_empty()).then(|| doubt::bystanders(&bystanders)),
    ];
    sections.into_iter().flatten().map(|text| format!("\n{text}\n")).collect()
}

/// A failed span, by its place in the revision and its name and host.
struct Failed {
    place: usize,
    span_id: String,
    site: String,
    is_cause: bool,
}

/// The failed spans to show, the cause first, and the number of all. Spans are stored as they end, so a request's own
/// failure is usually among the last, which may not be drawn.
async fn find_failures(
    client: &Client,
    id: TraceId,
    summary: &Summary,
    drawn: &Waterfall,
) -> anyhow::Result<(Vec<Failed>, usize)> {
    let (cause, mut shown, mut total) = (summary.cause.span_id.as_deref(), Vec::new(), 0);
    let mut add = |page: &Waterfall, offset: usize| {
        let places = page.failures(cause);
        total += places.len();
        shown.extend(places.into_iter().take(FAILURES_SHOWN).map(|place| {
            let span = &page.spans[place];
            let site = format!("{} on {}", page.title(span), page.host(span));
            Failed { place: offset + place, span_id: span.id.clone(), site, is_cause: Some(&*span.id) == cause }
        }));
    };
    add(drawn, 0);
    // The summary's count of spans may be too low.
    let (mut offset, mut has_more) = (drawn.spans.len(), drawn.more_spans);
    while has_more {
        let query = [summary.same_revision(), ("offset", offset.to_string()), ("limit", PAGE_SPANS.to_string())];
        let page: Waterfall = client.read(&format!("traces/{id}/outline"), &query).await?;
        add(&page, offset);
        (offset, has_more) = (offset + page.spans.len(), page.more_spans);
    }
    shown.sort_by_key(|failed| !failed.is_cause);
    shown.truncate(FAILURES_SHOWN);
    Ok((shown, total))
}

/// Gives a stored trace, or fails with the reason why there is none.
pub async fn fetch(
    client: &Client,
    id: TraceId,
    view: &str,
    query: &[(&str, String)],
    wait: Duration,
    json: bool,
) -> anyhow::Result<Response> {
    let start = Instant::now();
    loop {
        let answer = match client.get(&format!("traces/{id}{view}"), query).await {
            Err(error) if error.is::<Unavailable>() && start.elapsed() < wait => {
                tokio::time::sleep(POLL).await;
                continue;
            }
            answer => answer?,
        };
        if answer.status() != StatusCode::NOT_FOUND {
            return Ok(answer);
        }
        let absence: Value = decode(answer).await?;
        let patience = match absence["state"].as_str() {
            Some("pending") => wait.max(COLLECTION_TIME),
            Some("unknown" | "maybe_lost" | "no_such_revision") => wait,
            _ => Duration::ZERO,
        };
        if start.elapsed() >= patience {
            if json {
                writeln!(std::io::stdout(), "{absence}")?;
            }
            bail!("trace {id} {}", explain(id, &absence));
        }
        tokio::time::sleep(POLL).await;
    }
}

pub(super) fn explain(id: TraceId, absence: &Value) -> String {
    let field = |name: &str| harmless(absence[name].as_str().unwrap_or("unknown"));
    match &*field("state") {
        "pending" if let Some(hosts) = absence["awaited_hosts"].as_array() => {
            let hosts: Vec<String> = hosts.iter().filter_map(Value::as_str).map(harmless).collect();
            format!("is on no host that answers, but a silent one may have it: {}", hosts.join(", "))
        }
        "pending" => "is still being collected".into(),
        "refused" if field("reason") == "not_found" => "was triggered, but no host holds any of it".into(),
        "refused" if field("reason") == "unreachable" => {
            "was triggered, but no host that answered holds any of it, and another stayed silent".into()
        }
        "refused" => {
            format!("was flagged as {} on {}, and refused: {}", field("class"), field("host"), field("reason"))
        }
        "maybe_lost" if let Some(last) = absence["readable_revisions"].as_u64() => {
            format!("has no revision after {last}, but the store may have lost some")
        }
        "maybe_lost" => "is not stored, but may have been lost with abandoned store nodes or in a restore".into(),
        "expired" => "was stored, and has passed the retention period".into(),
        "deleted" => format!("was deleted at {} UTC", text::time(&field("deleted_at"))),
        "no_such_revision" => format!("has no such revision: its latest is {}", absence["latest_revision"]),
        "unknown" if absence["caveat"].is_string() => format!(
            "is not stored. No trigger for it is known, but {}. If it ran moments ago, its hosts still hold it: backtrail trigger {id}",
            field("caveat")
        ),
        _ => format!("is not stored. If it ran moments ago, its hosts still hold it: backtrail trigger {id}"),
    }
}

fn title(summary: &Summary, gaps: &[Gap]) -> String {
    let verdict = match &*summary.verdict {
        _ if summary.span_count == 0 => "NO SPANS".into(),
        "complete" => "complete".into(),
        "unverified" => summary.describe_doubt(),
        _ => format!("PARTIAL, with {}", count(gaps.iter().filter(|gap| !gap.bystander).count() as u64, "gap")),
    };
    let state =
        summary.revision.map_or("settling and not yet stored".into(), |revision| format!("revision {revision}"));
    format!("Trace {}, {state}: {verdict}", harmless(&summary.trace_id))
}

fn introduce(heading: &Heading, gaps: &[Gap]) -> String {
    let Heading { summary, latest_revision, maybe_lost_revisions, triggers, .. } = heading;
    let mut lines = vec![
        title(summary, gaps),
        format!(
            "{} {} took {} at {} UTC: {} on {}",
            summary.service,
            summary.operation,
            text::duration(summary.duration_ns),
            text::time(&summary.start),
            if heading.span_count_is_approximate { "about " } else { "" }.to_owned()
                + &count(summary.span_count, "span"),
            count(summary.host_count, "host"),
        ),
    ];
    if let Some(response) =
        summary.response_ns.map(text::duration).filter(|it| *it != text::duration(summary.duration_ns))
    {
        lines.push(format!("It answered after {response}, and its work went on"));
    }
    let host = summary.cause.host.as_ref().map(|host| format!(", on {host}")).unwrap_or_default();
    let pod = summary.cause.pod.as_ref().map(|pod| pod.describe()).unwrap_or_default();
    lines.push(format!("Cause: {}{host}{pod}", summary.cause.describe()));
    if let Some(Wait { service, operation, duration_ns, least_ns }) = &summary.longest_wait {
        let least = least_ns.map(|least_ns| format!("{} to ", text::duration(least_ns))).unwrap_or_default();
        lines.push(format!("Longest wait: {least}{} in {service} {operation}", text::duration(*duration_ns)));
    }
    if let Some((first, others)) = triggers.split_first() {
        let at_least = if heading.may_have_more_triggers { "at least " } else { "" };
        let more = others.len().max(heading.trigger_count.saturating_sub(1));
        let others = if more == 0 { String::new() } else { format!(", and {at_least}{more} more") };
        lines.push(format!("Kept by {}{others}", first.describe()));
    }
    match &heading.expires_at {
        Value::String(time) => lines.push(format!("It expires at {} UTC", text::time(time))),
        Value::Null if summary.revision.is_some() => lines.push("It is kept, and does not expire".into()),
        _ => {}
    }
    match latest_revision {
        _ if summary.revision.is_none() => {}
        Some(latest) if Some(*latest) > summary.revision => {
            lines.push(format!("Revision {latest} has more: add --revision latest"))
        }
        Some(_) => {}
        None if *maybe_lost_revisions => lines.push("The store may have lost a later revision".into()),
        None => lines.push("A later revision may exist: the store cannot tell now".into()),
    }
    if *maybe_lost_revisions && latest_revision.is_some() {
        lines.push("The store may have lost a revision, and used its number again".into());
    }
    lines.iter().map(|line| harmless(line) + "\n").collect()
}
