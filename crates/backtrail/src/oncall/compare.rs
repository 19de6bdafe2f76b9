//! `backtrail trace --compare`: a trace beside a usual one.

use std::io::Write;

use anyhow::bail;
use backtrail_model::TraceId;
use serde::Deserialize;

use super::client::{Client, print_json};
use super::search::Summary;
use super::text::{self, count, harmless, table};

const DEEPEST_INDENT: usize = 12;

#[derive(Deserialize)]
struct Comparison {
    trace: Summary,
    usual: Option<Summary>,
    chosen_among: Option<u64>,
    steps: Vec<Step>,
    #[serde(default)]
    omitted_steps: u64,
}

#[derive(Deserialize)]
struct Step {
    depth: usize,
    service: String,
    name: String,
    trace: Side,
    usual: Side,
    differences: Vec<String>,
}

#[derive(Deserialize)]
struct Side {
    spans: u64,
    duration_ns: u64,
    dependency: Option<String>,
}

impl Side {
    fn text(&self) -> String {
        match self.spans {
            0 => "-".into(),
            1 => text::duration(self.duration_ns),
            spans => format!("{} in {spans}", text::duration(self.duration_ns)),
        }
    }
}

pub async fn run(client: &Client, id: TraceId, with: Option<TraceId>, is_json: bool) -> anyhow::Result<()> {
    let (path, query) = (format!("traces/{id}/comparison"), Vec::from_iter(with.map(|id| ("with", id.to_string()))));
    // A trace that is not stored is explained as it is by a read.
    for id in [id].into_iter().chain(with) {
        super::trace::fetch(client, id, "", &[("limit", "0".into())], Default::default(), is_json).await?;
    }
    if is_json {
        return print_json(client.get(&path, &query).await?.error_for_status()?).await;
    }
    let Comparison { trace, usual, chosen_among, steps, omitted_steps } = client.read(&path, &query).await?;
    let Some(usual) = usual else {
        bail!(
            "no healthy request of {} is stored. Take some with `backtrail trigger --baseline --service …`, and give the store \
             nodes --baseline-every for the next incident",
            harmless(&format!("{} {}", trace.service, trace.operation))
        );
    };
    let line = |it: &Summary| {
        harmless(&format!(
            "{} took {} at {} UTC, {}",
            it.trace_id,
            text::duration(it.duration_ns),
            text::time(&it.start),
            it.verdict
        ))
    };
    let chosen = chosen_among.map(|among| format!(": the median of {}", count(among, "baseline"))).unwrap_or_default();
    let row = |Step { depth, service, name, trace, usual, differences }: &Step| {
        let dependency =
            trace.dependency.iter().chain(&usual.dependency).next().map(|it| format!(" → {it}")).unwrap_or_default();
        let step = format!("{}{service} {name}{dependency}", "  ".repeat(*depth.min(&DEEPEST_INDENT)));
        [trace.text(), usual.text(), differences.join(", "), step]
    };
    let mut out = std::io::stdout();
    writeln!(out, "This:  {}\nUsual: {}{chosen}\n", line(&trace), line(&usual))?;
    write!(out, "{}", table(["THIS", "USUAL", "DIFFERENCE", "STEP"], steps.iter().map(row)))?;
    if omitted_steps > 0 {
        writeln!(out, "and {} that differ less", count(omitted_steps, "step"))?;
    }
    if [&trace, &usual].iter().any(|it| it.verdict == "partial") {
        eprintln!("warning: a partial trace lacks spans, so a step may only seem to be added, absent or slower");
    }
    Ok(())
}
