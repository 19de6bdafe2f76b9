//! A trace beside a usual one. See journal/beside-a-usual-trace.md.

mod steps;

use axum::Json;
use axum::extract::{Path, State};
use backtrail_model::TraceId;
use backtrail_pack::SpanSet;
use futures::TryStreamExt;
use serde_json::{Value, json};
use steps::Span;

use crate::error::Failure;
use crate::head::Summary;
use crate::params::Params;
use crate::reader::{Opened, Wanted, blocking};
use crate::{Api, Unavailable};

const MOST_SPANS: usize = 50_000;

async fn spans_of(opened: &Opened) -> Result<Vec<Span>, Failure> {
    let too_large = || Failure::bad(format!("trace {} has over {MOST_SPANS} spans, and is not compared", opened.trace));
    let (mut contents, mut distinct, mut spans) = (opened.contents(), SpanSet::default(), Vec::new());
    if opened.outline.spans > MOST_SPANS as u64 {
        return Err(too_large());
    }
    while let Some(content) = contents.try_next().await? {
        for group in &content.spans {
            spans.extend(distinct.add(group).map(|span| Span::of(&group.source.service, span)));
        }
        if spans.len() > MOST_SPANS {
            return Err(too_large());
        }
    }
    Ok(spans)
}

pub(crate) async fn compare(
    api: State<Api>,
    Path(id): Path<String>,
    mut params: Params,
) -> Result<Json<Value>, Failure> {
    let given: Option<TraceId> = params.take("with", "a trace ID", |id| id.parse().ok())?;
    params.finish()?;
    let (admission, reader) = (api.scheduler.admit().await?, api.reader());
    let opened = reader.find(id.parse()?, Wanted::Latest).await?;
    let own = spans_of(&opened).await?;
    let mut answer = json!({"trace": Summary::of(&opened), "usual": null, "chosen_among": null, "steps": []});
    let usual = match given {
        Some(usual) => usual,
        None => {
            let mut baselines = api.baselines_for(&opened, admission.deadline).await?;
            baselines.sort_unstable();
            answer["chosen_among"] = baselines.len().into();
            let Some(&(_, median)) = baselines.get(baselines.len().saturating_sub(1) / 2) else {
                return Ok(Json(answer));
            };
            median
        }
    };
    let usual = reader.find(usual, Wanted::Latest).await?;
    let other = spans_of(&usual).await?;
    answer["usual"] = json!(Summary::of(&usual));
    let mut steps = blocking(move || steps::align([own, other])).await;
    answer["omitted_steps"] = steps::shorten(&mut steps).into();
    answer["steps"] = serde_json::to_value(steps).map_err(|error| Unavailable(error.to_string()))?;
    Ok(Json(answer))
}
