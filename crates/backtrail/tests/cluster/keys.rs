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
        self.start_agent_with(machine, "")
    }

    fn start_agent_with(&self, machine: &str, flags: &str) -> Process {
        let ports = "--http 127.0.0.1:0 --otlp-grpc 127.0.0.1:0 --otlp-http 127.0.0.1:0";
        let own = format!("--data-dir {machine} --host-key-dir {machine}-key --pool-size 16MiB");
        self.start(machine, &format!("agent --config agent/agent.toml --name till {own} {ports} {flags}"))
    }

    fn start_agent_with_otlp(&self, flags: &str) -> Process {
        let ports = format!("--http 127.0.0.1:0 --otlp-grpc 127.0.0.1:0 --otlp-http {}:15318", self.host);
        let own = "--name till --data-dir first --pool-size 16MiB";
        self.start("first", &format!("agent --config agent/agent.toml {own} {ports} {flags}"))
    }

    fn start_coordinator(&self) -> Process {
        self.start("coordinator", "coordinator --config coordinator-0/coordinator.toml --export-delay 0s")
    }

    fn start_store(&self) -> Process {
        self.start("store", "store --config store-0/store.toml --data-dir data")
    }

    fn read(&self, file: &str) -> String {
        std::fs::read_to_string(self.dir.path().join(file)).unwrap()
    }

    fn get(&self, port: u16, path: &str, token: &str) -> Option<u16> {
        let request = http().get(format!("http://{}:{port}/{path}", self.host)).bearer_auth(token.trim());
        Some(request.send().ok()?.status().as_u16())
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

    fn until_errors_are_stored(&self, count: u64) {
        eventually(|| {
            let token = self.read("oncall/api.token");
            let request = http().get(format!("http://{}:15431/api/v1/ledger", self.host)).bearer_auth(token.trim());
            let ledger = json(&request.send().unwrap().text().unwrap());
            holds(ledger["error"]["fired"] == count && ledger["error"]["stored"] == count, format!("{count}: {ledger}"))
        });
    }

    fn fail_a_request_on(&self, machine: &str, id: TraceId) {
        let recorder = Recorder::builder("shop").data_dir(self.dir.path().join(machine)).build().unwrap();
        eventually(|| holds(recorder.is_attached(), "no agent"));
        recorder.visit("pay", Inbound::root(id)).fail("declined");
    }

    fn store_a_trace_of(&self, machine: &str, id: TraceId) {
        self.fail_a_request_on(machine, id);
        eventually(|| self.ask(&format!("trace {id}")).and_then(|shown| holds(shown.contains("on till"), &shown)));
    }

    fn found() -> (Self, [Process; 3]) {
        let site = Self { dir: tempfile::tempdir().unwrap(), host: unused_host().to_string() };
        site.init("").unwrap();
        let agent = site.start_agent("first");
        let (coordinator, store) = (site.start_coordinator(), site.start_store());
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
    output(&mut site.command("stores backup saved --config store-0/store.toml")).unwrap();
    site.until_logged("store", &["backtrail::audit", "store-0", "stores backup"]);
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

/// The name `till` passes from the machine `first`, which is off, to `second`.
fn pass_the_name_on(site: &Site, mut first: Process) -> Process {
    first.stop(Signal::TERM);
    eventually(|| site.ask("remove-host till"));
    let second = site.start_agent("second");
    site.store_a_trace_of("second", 2.into());
    second
}

#[test]
fn a_former_key_stores_nothing_through_a_coordinator_that_restarts_while_the_store_is_down() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    kill([pass_the_name_on(&site, first), coordinator, store]);
    let (coordinator, returned) = (site.start_coordinator(), site.start_agent("first"));
    site.fail_a_request_on("first", 3.into());
    eventually(|| {
        let answer = site.get(15421, "api/v1/collections/3", &site.read("coordinator-0/node.token"));
        holds(answer == Some(200), "the coordinator has not taken the trigger")
    });
    let store = site.start_store();
    site.until_logged("first", &["the name till belongs to the key"]);
    let second = site.start_agent("second");
    site.store_a_trace_of("second", 4.into());
    assert_eq!(site.ask("trace 3 --json").ok(), None);
    kill([returned, second, coordinator, store]);
}

#[test]
fn a_former_key_cannot_take_its_name_back_by_passing_for_a_hosts_own_folder() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    let second = pass_the_name_on(&site, first);
    std::fs::write(site.dir.path().join("first-key/till/ca.pem"), site.read("agent/ca.pem")).unwrap();
    let returned = site.start_agent_with("first", "--tls-dir first-key/till");
    site.until_logged("first", &["the name till belongs to the key"]);
    kill([returned, second, coordinator, store]);
}

#[test]
fn a_host_that_was_rebuilt_since_a_backup_has_its_name_again_after_the_restore() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    let stores = |line| output(&mut site.command(&format!("stores {line} --config store-0/store.toml")));
    stores("backup saved").unwrap();
    let second = pass_the_name_on(&site, first);
    let key_of_till = || Ok(json(&site.ask("certificates --json")?)["certificates"][0]["key"].clone());
    let key = eventually(key_of_till);
    kill([store]);
    std::fs::remove_dir_all(site.dir.path().join("data")).unwrap();
    let store = site.start_store();
    eventually(|| stores("restore saved --replace"));
    eventually(|| holds(key_of_till()? == key, "the backup's key keeps the name"));
    kill([second, coordinator, store]);
}

#[test]
fn a_restored_store_lists_the_certificates_that_running_nodes_got_after_the_backup() {
    let (_turn, (site, [agent, coordinator, store])) = (turn(), Site::found());
    let stores = |line| output(&mut site.command(&format!("stores {line} --config store-0/store.toml")));
    eventually(|| site.ask("certificates").and_then(|list| holds(list.contains("coordinator-0"), &list)));
    stores("backup saved").unwrap();
    site.init("--rotate-authority").unwrap();
    site.until_status_has("Every node has moved");
    site.init("--retire-authority").unwrap();
    let all_are_valid = || {
        let list = json(&site.ask("certificates --json")?);
        let valid = list["certificates"].as_array().unwrap().iter().filter(|it| it["state"] == "valid");
        holds(valid.count() == 3 && list["authorities"][1].is_null(), &list)
    };
    eventually(all_are_valid);
    site.store_a_trace_of("first", 2.into());
    kill([store]);
    std::fs::remove_dir_all(site.dir.path().join("data")).unwrap();
    let store = site.start_store();
    eventually(|| stores("restore saved --replace"));
    eventually(all_are_valid);
    kill([agent, coordinator, store]);
}

#[test]
fn revoking_a_key_ends_every_token_that_lay_beside_it_and_no_other() {
    let (_turn, (site, nodes)) = (turn(), Site::found());
    let ports = format!("--http {}:15410 --otlp-grpc 127.0.0.1:0 --otlp-http 127.0.0.1:0", site.host);
    let line = format!("agent --config agent/agent.toml --name other --data-dir other --pool-size 16MiB {ports}");
    let other = site.start("other", &line);
    let doors = [
        ("agent/node.token", 15410),
        ("agent/metrics.token", 15431),
        ("coordinator-0/node.token", 15421),
        ("store-0/read.token", 15431),
        ("store-0/api.token", 15431),
    ];
    let enrolled = json(&eventually(|| site.ask("certificates --json")))["certificates"][0]["key"].clone();
    let steps = [
        (format!("--revoke {}", text(&enrolled)), [401, 401, 200, 200, 200]),
        ("--revoke agent".into(), [401, 401, 200, 200, 200]),
        ("--revoke coordinator-0".into(), [200, 401, 401, 200, 200]),
        ("--revoke store-0".into(), [200, 401, 200, 401, 401]),
        ("--rotate-authority".into(), [401, 200, 401, 200, 200]),
    ];
    eventually(|| holds(site.get(15410, "metrics", "").is_some(), "the agent does not listen"));
    for (flags, expected) in steps {
        let tokens = || doors.map(|(file, port)| (site.read(file), port));
        let answers = |tokens: [(String, u16); 5]| tokens.map(|(it, port)| site.get(port, "metrics", &it).unwrap());
        let stolen = tokens();
        site.init(&flags).unwrap();
        eventually(|| holds(answers(stolen.clone()) == expected, format!("{flags}: {:?}", answers(stolen.clone()))));
        assert_eq!(answers(tokens()), [200; 5], "{flags}");
    }
    kill(nodes.into_iter().chain([other]));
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

#[test]
fn a_rotation_that_failed_goes_on_when_it_is_run_again_and_cannot_be_retired() {
    let site = site_with_no_node();
    let (former, settings) = (site.read("agent/ca.pem"), site.read("store-0/store.toml"));
    let set = |text: &str| std::fs::write(site.dir.path().join("store-0/store.toml"), text).unwrap();
    set("retention = 96h");
    site.init("--rotate-authority").unwrap_err();
    set(&settings);
    assert!(site.init("--retire-authority").unwrap_err().contains("run `init --rotate-authority` again"));
    site.init("--rotate-authority").unwrap();
    assert!(site.read("agent/ca.pem").strip_suffix(&former).is_some_and(|new| !new.is_empty()));
    assert!(site.init("--rotate-authority").unwrap_err().contains("has not ended"));
}

fn site_with_no_node() -> Site {
    let site = Site { dir: tempfile::tempdir().unwrap(), host: unused_host().to_string() };
    site.init("").unwrap();
    site
}

#[test]
fn revoking_a_folder_that_is_gone_replaces_its_tokens_too() {
    let site = site_with_no_node();
    let stolen = site.read("store-0/api.token");
    std::fs::remove_dir_all(site.dir.path().join("store-0")).unwrap();
    site.init("--revoke store-0").unwrap();
    assert_ne!(site.read("oncall/api.token"), stolen);
}

#[test]
fn a_revoked_folder_can_sign_no_trail() {
    let (_turn, site) = (turn(), site_with_no_node());
    let agent = site.start_agent_with_otlp("");
    let keys = || {
        let answer = get(&format!("http://{}:15318/api/v1/crumb", site.host), 200)?;
        Ok([text(&json(&answer)["trail_key"]).to_owned(), site.read("first/rings/trail.key")])
    };
    let mut stolen = Vec::new();
    for flags in ["--revoke agent", "--revoke coordinator-0"] {
        stolen.extend(eventually(keys));
        site.init(flags).unwrap();
        eventually(|| keys().and_then(|[told, left]| holds(told == left && !stolen.contains(&told), flags)));
    }
    let last = eventually(keys);
    kill([agent]);
    site.init("").unwrap();
    let restarted = site.start_agent_with_otlp("");
    assert_eq!(eventually(keys), last);
    kill([restarted]);
}

#[test]
fn an_agent_that_has_lost_its_rules_file_goes_on_with_the_last_good_one() {
    let (_turn, site) = (turn(), site_with_no_node());
    let first = site.start_agent("first");
    site.fail_a_request_on("first", 1.into());
    kill([first]);
    std::fs::remove_file(site.dir.path().join("agent/rules.toml")).unwrap();
    let restarted = site.start_agent("first");
    site.until_logged("first", &["the last good rules stay in force", "rules.toml"]);
    kill([restarted]);
}

/// The machine `first` dies, and `second` comes up under its name. That has stored a request from before it had any link.
fn rebuild(site: &Site, first: Process) -> Process {
    kill([first]);
    let second = site.start_agent("second");
    site.store_a_trace_of("second", 2.into());
    assert!(site.ask("trace 2").unwrap().contains("on till.provisional-"));
    second
}

#[test]
fn a_host_that_is_rebuilt_under_its_name_loses_nothing_while_it_waits_for_that() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    kill([rebuild(&site, first)]);
    let second = site.start_agent("second");
    site.store_a_trace_of("second", 3.into());
    let recorder = Recorder::builder("shop").data_dir(site.dir.path().join("second")).build().unwrap();
    eventually(|| holds(recorder.is_attached(), "no agent"));
    let mut under_way = recorder.visit("refund", Inbound::root(4.into()));

    eventually(|| site.ask("remove-host till"));
    site.until_logged("second", &["its provisional one leaves the fleet"]);
    site.until_status_has("1 host, 0 silent");
    under_way.fail("declined");
    drop(under_way);
    eventually(|| site.ask("trace 4").and_then(|shown| holds(shown.contains("refund"), &shown)));
    site.fail_a_request_on("second", 5.into());
    eventually(|| site.ask("trace 5 --json").and_then(|it| holds(json(&it)["complete"] == true, &it)));
    assert!(!site.ask("trace 5").unwrap().contains("provisional"));
    site.until_errors_are_stored(4);
    kill([second, coordinator, store]);
}

#[test]
#[should_panic(expected = "KNOWN ISSUE: a pool that has reported")]
fn known_issue_a_host_that_loses_its_key_and_keeps_its_pool_soon_has_a_link() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    site.store_a_trace_of("first", 1.into());
    kill([first]);
    std::fs::remove_dir_all(site.dir.path().join("first-key")).unwrap();
    let keyless = site.start_agent("first");
    site.fail_a_request_on("first", 2.into());
    site.until_status_has("1 host, 1 silent");
    // A host with a new pool has stored it by then.
    std::thread::sleep(std::time::Duration::from_secs(10));
    let is_stored = site.ask("trace 2").is_ok_and(|shown| shown.contains("on till"));
    kill([keyless, coordinator, store]);
    assert!(is_stored, "KNOWN ISSUE: a pool that has reported takes no provisional name");
}

#[test]
fn a_rebuilt_host_that_always_has_a_pending_trigger_moves_to_its_own_name_too() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    let second = rebuild(&site, first);
    // With the usual wait for a first export, each trigger is pending for over five seconds.
    kill([coordinator]);
    let coordinator = site.start("coordinator", "coordinator --config coordinator-0/coordinator.toml");
    let mut fired = 1;
    let mut fail_until = |is_done: &dyn Fn() -> Result<(), String>| {
        eventually(|| {
            fired += 1;
            site.fail_a_request_on("second", (u128::from(fired) + 1).into());
            is_done()
        })
    };
    fail_until(&|| site.ask("remove-host till").map(drop));
    fail_until(&|| holds(site.read("second.log").contains("its provisional one leaves"), "it stays provisional"));
    site.until_status_has("2 hosts");
    site.until_status_has("1 host, 0 silent");
    site.until_errors_are_stored(fired);
    kill([second, coordinator, store]);
}

#[test]
fn a_host_whose_provisional_key_is_revoked_still_moves_to_its_own_name() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    let second = rebuild(&site, first);
    let list = json(&eventually(|| site.ask("certificates --json")));
    let provisional =
        list["certificates"].as_array().unwrap().iter().find(|it| text(&it["name"]).contains("provisional"));
    site.init(&format!("--revoke {}", text(&provisional.unwrap()["key"]))).unwrap();
    site.until_logged("second", &["is revoked"]);
    eventually(|| site.ask("remove-host till"));
    site.store_a_trace_of("second", 3.into());
    kill([second, coordinator, store]);
}

#[test]
fn a_silent_host_that_returns_keeps_its_name_from_a_provisional_one() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    let (second, returned) = (rebuild(&site, first), site.start_agent("first"));
    site.store_a_trace_of("first", 3.into());
    assert!(!site.ask("trace 3").unwrap().contains("on till.provisional-"));
    site.until_status_has("2 hosts, 0 silent");
    kill([returned, second, coordinator, store]);
}

#[test]
fn a_refused_span_with_no_trail_gives_a_gap_to_its_own_trace_alone() {
    let (_turn, (site, [first, coordinator, store])) = (turn(), Site::found());
    kill([first]);
    let agent = site.start_agent_with_otlp("--otlp-token-file agent/otlp.tokens --host-key-dir first-key");
    let span = serde_json::json!({"traceId": TraceId::from(2).to_string(), "spanId": "00f067aa0ba902b8"});
    let body = serde_json::json!({"resourceSpans": [{"scopeSpans": [{"spans": [span]}]}]});
    let export = || http().post(format!("http://{}:15318/v1/traces", site.host)).json(&body).send();
    assert_eq!(eventually(|| export().map_err(|error| error.to_string())).status(), 401);
    let is_complete = |id: u128| {
        site.store_a_trace_of("first", id.into());
        json(&site.ask(&format!("trace {id} --json")).unwrap())["complete"] == true
    };
    let [refused, other] = [2, 3].map(is_complete);
    kill([agent, coordinator, store]);
    assert!(other);
    assert!(!refused);
}

#[test]
fn the_otlp_token_changes_with_no_refusal_and_is_not_in_an_agents_folder() {
    let (_turn, site) = (turn(), site_with_no_node());
    let agent = site.start_agent_with_otlp("--otlp-token-file agent/otlp.tokens");
    let status = |token: &str| site.get(15318, "api/v1/crumb", token);
    let (former, authority) = (site.read("applications/otlp.token"), site.dir.path().join("authority"));
    eventually(|| holds(status(&former) == Some(200), "the token opens nothing"));
    for file in ["agent/otlp.tokens", "agent/node.token", "agent/metrics.token"] {
        assert_eq!(status(&site.read(file)), Some(401), "{file}");
    }
    std::fs::rename(authority.join("otlp.token"), authority.join("former-otlp.token")).unwrap();
    site.init("").unwrap();
    let new = site.read("applications/otlp.token");
    assert_eq!((new == former, status(&new), status(&former)), (false, Some(200), Some(200)));
    std::fs::remove_file(authority.join("former-otlp.token")).unwrap();
    site.init("").unwrap();
    eventually(|| holds(status(&former) == Some(401), "the former token holds"));
    assert_eq!(status(&new), Some(200));
    kill([agent]);
}

#[test]
fn revoking_a_pod_revokes_the_folder_that_its_role_shares() {
    let site = Site { dir: tempfile::tempdir().unwrap(), host: String::new() };
    let pods = |role: &str| format!("--{role}s {role}-0.{role}.shop.svc,{role}-1.{role}.shop.svc");
    let init = format!("init --dir . {} {},outside.example", pods("store"), pods("coordinator"));
    let keys = || {
        ["store-0", "coordinator-0", "coordinator-2"]
            .map(|folder| backtrail_node::certificates::key_id_in(&site.dir.path().join(folder)).unwrap())
    };
    output(&mut site.command(&init)).unwrap();
    let steps = [
        ("store-1", [true, false, false]),
        ("coordinator-1", [false, true, false]),
        ("coordinator-2", [false, false, true]),
    ];
    for (name, expected) in steps {
        let before = keys();
        output(&mut site.command(&format!("{init} --revoke {name}"))).unwrap();
        let revoked = site.read(&format!("store-0/{}", backtrail_node::certificates::REVOKED_FILE));
        assert_eq!(before.map(|key| revoked.contains(&key)), expected, "{name}");
    }
}
