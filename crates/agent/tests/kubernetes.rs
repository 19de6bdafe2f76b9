//! The DaemonSet agrees with what the agent does by default.

use clap::{Args, Command, FromArgMatches};

const MANIFEST: &str = include_str!("../../../deploy/helm/templates/agent.yaml");
const VALUES: &str = include_str!("../../../deploy/helm/values.yaml");

#[test]
fn the_memory_request_covers_the_default_pool_as_the_manual_reckons_it() {
    let flags = backtrail_agent::Config::augment_args(Command::new("agent")).get_matches_from(["agent"]);
    let pool_mib = backtrail_agent::Config::from_arg_matches(&flags).unwrap().pool_size >> 20;
    assert!(VALUES.contains(&format!("that memory is for {pool_mib}.\n  poolMiB: null\n")));
    let request = format!("memory: {{{{ add 200 (div (mul (default {pool_mib} .Values.agent.poolMiB) 5) 4) }}}}Mi");
    assert!(MANIFEST.contains(&request));
}

#[test]
fn otlp_still_reaches_an_agent_that_has_no_coordinator() {
    let service = MANIFEST.split("---").find(|document| document.contains("kind: Service\n")).unwrap();
    assert!(service.lines().any(|line| line == "  publishNotReadyAddresses: true"));
}
