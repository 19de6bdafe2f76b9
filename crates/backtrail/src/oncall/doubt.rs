//! What an `unverified` trace may lack, and its bystanders.

use serde::Deserialize;

use super::text::harmless;
use super::waterfall::Gap;

const HOSTS_NAMED: usize = 6;

#[derive(Deserialize)]
pub struct MayLack {
    callee: Option<String>,
    caller: Option<String>,
    pub parent_span_id: Option<String>,
    received: bool,
    hosts: Vec<String>,
}

impl MayLack {
    fn callee(&self) -> String {
        let more = if self.received { "more of " } else { "" };
        harmless(&format!("{more}{}", self.callee.as_deref().unwrap_or("a callee")))
    }

    pub fn describe(&self) -> String {
        let caller = self.caller.as_ref().map(|caller| format!(", called by {caller}")).unwrap_or_default();
        let hosts = if self.hosts.is_empty() { String::new() } else { format!(", on {}", some_of(&self.hosts)) };
        self.callee() + &harmless(&(caller + &hosts))
    }
}

/// An `unverified` verdict in a few words.
pub fn headline(doubt: Option<&str>, may_lack: &[MayLack]) -> String {
    match may_lack {
        [] if doubt == Some("remote") => "all known calls accounted for".into(),
        [] => "may lack spans".into(),
        [only] => format!("may lack {}", only.callee()),
        [first, rest @ ..] => format!("may lack {} and {} more", first.callee(), rest.len()),
    }
}

pub fn bystanders(gaps: &[&Gap]) -> String {
    let name = |gap: &&Gap| {
        // The detail of such a gap ends in the services that keep the host unverified.
        let services = gap.detail.find(": ").filter(|_| gap.cause.as_deref() == Some("no_counts"));
        let services = services.map_or("", |at| &gap.detail[at..]);
        let cause = gap.cause.as_ref().map(|cause| format!(" ({cause}{services})")).unwrap_or_default();
        format!("{}{cause}", gap.host.as_deref().unwrap_or("other hosts"))
    };
    harmless(&format!("Further spans not ruled out on {}", some_of(&Vec::from_iter(gaps.iter().map(name)))))
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(HOSTS_NAMED) {
        Some((named, rest @ [_, ..])) => format!("{} and {} more", named.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[test]
fn a_bystander_is_named_with_its_services_that_keep_no_counts() {
    let gap = |host: &str, cause: &str, detail: &str| {
        Gap::deserialize(serde_json::json!({"host": host, "reason": "unverified", "cause": cause, "detail": detail}))
    };
    let gaps = [gap("a", "no_counts", "its SDK keeps no counts: rates"), gap("b", "evicted", "full: 3 s")];
    assert_eq!(
        bystanders(&Vec::from_iter(gaps.iter().flatten())),
        "Further spans not ruled out on a (no_counts: rates), b (evicted)"
    );
}
