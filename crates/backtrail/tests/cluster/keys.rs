//! Enrolment, revocation, a change of authority and the audit log, on a cluster from `backtrail init`.

use std::process::Command;

use backtrail_sdk::{Inbound, Recorder, TraceId};
use rustix::process::Signal;

use crate::support::*;

struct Site {
    dir: tempfile::TempDir,
    host: String,
}

impl Site {
    fn command(&self, line: &str) -> Command {
        let mut command = backtrail(&line.split_whitespace().collect::<Vec<_>>());
        command
            .current_dir(&self.dir)
            .env_remove("BACKTRAIL_LOG")
            .envs([("BACKTRAIL_WARM_MEMORY", "0"), ("USER", "ada")]);
        command
    }

    fn init(&self, flags: &str) -> Result<String, String> {
        let host = &self.host;
        output(&mut self.command(&format!("init --dir . --stores {host}:15430 --coordinators {host}:15420 {flags}")))
    }

    fn ask(&self, line: &str) -> Result<String, String> {
        output(&mut self.command(&format!("{line} --url http://{}:15431 --credentials oncall", self.host)))
    }

    fn start(&self, log: &str, line: &str) -> Process {
        Process::start(
            self.command(line).stderr(std::fs::File::create(self.dir.path().join(format!("{log}.log"))).unwrap()),
        )
    }

    /// Every machine calls itself `till`.
    fn start_agent(&self, machine: &str) -> Process {
        let ports = "--http 127.0.0.1:0 --otlp-grpc 127.0.0.1:0 --otlp-http 127.0.0.1:0";
        let own = format!("--data-dir {machine} --host-key-dir {machine}-key --pool-size 16MiB");
        self.start(machine, &format!("agent --config agent/agent.toml --name till {own} {ports}"))
    }

    fn until_logged(&self, log: &str, words: &[&str]) {
        eventually(|| {
            let text = std::fs::read_to_string(self.dir.path().join(format!("{log}.log"))).unwrap();
            holds(text.lines().any(|line| words.iter().all(|word| line.contains(word))), &text)
        });
    }

    fn until_status_has(&self, words: &str) {
        eventually(|| self.ask("status").and_then(|status| holds(status.contains(words), &status)));
    }

    fn store_a_trace_of(&self, machine: &str, id: TraceId) {
        let recorder = Recorder::builder("shop").data_dir(self.dir.path().join(machine)).build().unwrap();
        eventually(|| holds(recorder.is_attached(), "no agent"));
        recorder.visit("pay", Inbound::root(id)).fail("declined");
        eventually(|| self.ask(&format!("trace {id}")).and_then(|shown| holds(shown.contains("on till"), &shown)));
    }

    fn found() -> (Self, [Process; 3]) {
        let site = Self { dir: tempfile::tempdir().unwrap(), host: unused_host().to_string() };
        site.init("").unwrap();
        let agent = site.start_agent("first");
        let coordinator =
            site.start("coordinator", "coordinator --config coordinator-0/coordinator.toml --export-delay 0s");
        let store = site.start("store", "store --config store-0/store.toml --data-dir data");
        eventually(|| output(&mut site.command("stores bootstrap --config store-0/store.toml")));
        site.until_status_has("1 host, 0 silent");
        (site, [agent, coordinator, store])
    }
}

fn kill(nodes: impl IntoIterator<Item = Process>) {
    nodes.into_iter().for_each(|mut node| _ = node.stop(Signal::KILL));
}

#[test]
fn a_hosts_name_is_refused_to_another_machine_until_its_key_is_revoked() {
    let (_turn, (site, nodes)) = (turn(), Site::found());
    let second = site.start_agent("second");
    let list = json(&eventually(|| site.ask("certificates --json")));
    let key = text(&list["certificates"][0]["key"]);
    site.until_logged("second", &["the name till belongs to the key", key]);

    assert!(site.init("--revoke till").unwrap_err().contains("give its key"));
    site.init(&format!("--revoke {key}")).unwrap();
    site.until_logged("first", &[key, "is revoked"]);
    site.store_a_trace_of("second", 2.into());

    eventually(|| site.ask("inventory --confirm-roster"));
    site.until_logged("store", &["backtrail::audit", "ada", "POST /api/v1/fleet/confirmation", "200"]);
    let token = std::fs::read_to_string(site.dir.path().join("oncall/api.token")).unwrap();
    let removal = http().post(format!("http://{}:15431/api/v1/fleet/removals", site.host));
    removal.basic_auth("grace", Some(token)).body("{\"host\":\n\"web-17\"}").send().unwrap();
    site.until_logged("store", &["backtrail::audit", "grace", "removals", "web-17"]);
    site.until_logged("store", &["backtrail::audit", "store-0", "stores bootstrap"]);
    kill(nodes.into_iter().chain([second]));
}

#[test]
fn a_certificate_opens_no_link_once_its_name_has_passed_to_another_key() {
    let (_turn, (site, [mut first, coordinator, store])) = (turn(), Site::found());
    first.stop(Signal::TERM);
    eventually(|| site.ask("remove-host till"));
    let second = site.start_agent("second");
    site.store_a_trace_of("second", 2.into());
    let returned = site.start_agent("first");
    site.until_logged("first", &["the name till belongs to the key"]);
    kill([returned, second, coordinator, store]);
}

#[test]
fn the_authority_changes_with_no_restart_and_then_refuses_its_former_folders() {
    let (_turn, (site, nodes)) = (turn(), Site::found());
    output(Command::new("cp").args(["-r", "store-0", "stolen"]).current_dir(&site.dir)).unwrap();
    site.init("--rotate-authority").unwrap();
    site.until_status_has("Every node has moved");
    site.init("--retire-authority").unwrap();
    eventually(|| {
        site.ask("certificates --json").and_then(|list| holds(json(&list)["authorities"][1].is_null(), &list))
    });
    site.store_a_trace_of("first", 2.into());
    let thief = site.start("thief", "stores raise-version --config stolen/store.toml");
    let token = std::fs::read_to_string(site.dir.path().join("prometheus/metrics.token")).unwrap();
    eventually(|| {
        let scrape = http().get(format!("http://{}:15431/metrics", site.host)).bearer_auth(&token).send();
        let metrics = scrape.and_then(|answer| answer.error_for_status()?.text()).map_err(|error| error.to_string())?;
        holds(!metrics.contains("certificate_refusals_total 0"), "no refusal")
    });
    kill(nodes.into_iter().chain([thief]));
}
