//! The services for which their hosts cannot vouch. Coordinators know them from the hosts' registrations.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use backtrail_model::Text;
use backtrail_query::drafts::DraftQuestion;
use backtrail_wire::inquiry::{Inquiry, UncountedService};
use backtrail_wire::tagged;
use futures::StreamExt;
use serde_json::{Value, json};

use crate::error::Failure;
use crate::{Api, Unavailable};

const PATIENCE: Duration = Duration::from_secs(2);
/// An idle agent may take a second to read its link, and then registers again.
const CLEARING_LOOKS: usize = 12;
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

/// Every coordinator hears every host, so the first answer will do.
async fn ask(api: &Api, clear: Option<Text>) -> Result<Vec<UncountedService>, Unavailable> {
    let question = tagged::encode(&DraftQuestion::Inquiry(Inquiry::Uncounted(clear).into()));
    let mut answers = api.store.ask_coordinators(question.into(), PATIENCE);
    while let Some(answer) = answers.next().await {
        if let Some(services) = answer.and_then(|bytes| tagged::decode(&bytes).ok()) {
            return Ok(services);
        }
    }
    Err(Unavailable("no coordinator could list the services: try again".into()))
}

pub(crate) async fn list(api: State<Api>) -> Result<Json<Value>, Failure> {
    let mut hosts = BTreeMap::<_, Vec<Text>>::new();
    for UncountedService { host, service, reason } in ask(&api, None).await? {
        hosts.entry((service, reason)).or_default().push(host);
    }
    let show = |((service, reason), mut hosts): ((Text, Option<Text>), Vec<Text>)| {
        hosts.sort();
        json!({"service": service, "reason": reason, "hosts": hosts})
    };
    Ok(Json(json!({"services": Value::from_iter(hosts.into_iter().map(show))})))
}

#[derive(serde::Deserialize)]
struct Clearing {
    service: Text,
}

/// Takes the operator's word that no process of the service is uncounted. The body is read as JSON whatever its content type.
pub(crate) async fn clear(api: State<Api>, body: bytes::Bytes) -> Result<Json<Value>, Failure> {
    let Clearing { service } =
        serde_json::from_slice(&body).map_err(|error| Failure::bad(format!("send {{\"service\": \"…\"}}: {error}")))?;
    let hosts = async || {
        let listed = ask(&api, Some(service.clone())).await?;
        Ok::<_, Unavailable>(Vec::from_iter(listed.into_iter().filter(|it| it.service == service).map(|it| it.host)))
    };
    let mut cleared = hosts().await?;
    if cleared.is_empty() {
        return Err(Failure::bad(format!("no host lists {service} as keeping no counts")));
    }
    let mut kept = cleared.clone();
    for _ in 0..CLEARING_LOOKS {
        tokio::time::sleep(BETWEEN_LOOKS).await;
        kept = hosts().await?;
        if kept.is_empty() {
            break;
        }
    }
    kept.sort();
    cleared.sort();
    cleared.retain(|host| kept.binary_search(host).is_err());
    Ok(Json(json!({"service": service, "cleared": cleared, "kept": kept})))
}
