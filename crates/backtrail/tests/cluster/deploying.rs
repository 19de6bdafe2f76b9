//! `backtrail init`, and what operators do to a running cluster.

use std::time::Duration;

use backtrail_sdk::{Inbound, Recorder, TraceId};
use rustix::process::Signal;

use crate::local::files;
use crate::support::*;

#[test]
fn a_rolling_restart_of_every_node_over_tls_loses_nothing() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo", "--tls", "--hosts", "3"]);
    let (ids, _restarted) = std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            let restart = |node| (end(node, Signal::TERM), Process::restart(node)).1;
            up.processes().filter(|node| node["role"] != "demo-service").map(restart).collect::<Vec<_>>()
        });
        let mut ids = Vec::new();
        while !restarts.is_finished() {
            ids.push(up.failing_request());
            std::thread::sleep(Duration::from_millis(50));
        }
        (ids, restarts.join().unwrap())
    });
    for id in &ids {
        assert_eq!(up.complete_trace(id)["host_count"], 3);
    }
    eventually(|| {
        let ledger = &json(&up.ask(&["status", "--json"])?)["ledger"];
        assert_eq!(ledger["refusals"].as_array().unwrap().len(), 0, "{ledger}");
        holds(ledger["error"]["stored"].as_u64() >= Some(ids.len() as u64), ledger)
    });
}

#[test]
fn a_cluster_from_init_stores_a_trace_that_nothing_on_an_agents_host_can_read() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let host = unused_host();
    let (store, coordinator) = (format!("{host}:15430"), format!("{host}:15420"));
    let command = |line: &str| {
        let mut command = backtrail(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&dir).env("BACKTRAIL_LOG", "error").env("BACKTRAIL_WARM_MEMORY", "0");
        command
    };
    let init = format!("init --dir . --stores {store} --coordinators {coordinator}");
    output(&mut command(&init)).unwrap();
    let _store = Process::start(command("store --config store-0/store.toml").env("BACKTRAIL_DATA_DIR", "data"));
    let _coordinator = Process::start(&mut command("coordinator --config coordinator-0/coordinator.toml"));
    eventually(|| output(&mut command("stores bootstrap --config store-0/store.toml")));

    // A host that is added later gets a certificate that the running nodes trust.
    output(&mut command(&format!("{init} --agents till-7"))).unwrap();
    let ports = "--http 127.0.0.1:0 --otlp-grpc 127.0.0.1:0 --otlp-http 127.0.0.1:0";
    let agent = format!("agent --config agents/till-7/agent.toml --data-dir pool --pool-size 16MiB {ports}");
    let _agent = Process::start(&mut command(&agent));
    let recorder = Recorder::builder("till").data_dir(dir.path().join("pool")).build().unwrap();
    eventually(|| holds(recorder.is_attached(), "no agent"));
    let id = TraceId::from(7);
    let mut visit = recorder.visit("pay", Inbound::root(id));
    visit.attribute("http.request.header.authorization", "Bearer hunter2").attribute("till.lane", "express");
    visit.fail("declined");
    drop(visit);

    let url = format!("http://{host}:15431");
    let shown = eventually(|| output(&mut command(&format!("trace {id} --url {url} --credentials oncall"))));
    assert!(shown.contains("till pay on till-7: declined"), "{shown}");
    let whole = output(&mut command(&format!("trace {id} --json --url {url} --credentials oncall"))).unwrap();
    assert!(whole.contains("express") && !whole.contains("hunter2"), "{whole}");
    assert!(output(&mut command(&format!("trace {id} --url {url}"))).unwrap_err().contains("needs its token"));
    let over_https = output(&mut command(&format!("status --url https://{host}:15431 --credentials oncall")));
    assert!(over_https.unwrap_err().contains("serves plain http"));

    let read = |path: &str| std::fs::read_to_string(dir.path().join(path)).unwrap();
    for file in dir.path().join("agents/till-7").read_dir().unwrap() {
        assert!(!std::fs::read_to_string(file.unwrap().path()).unwrap().contains(&read("oncall/api.token")));
    }
    let status = |path: &str| {
        http().get(format!("{url}{path}")).bearer_auth(read("agents/till-7/metrics.token")).send().unwrap().status()
    };
    assert_eq!(["/metrics", "/", &format!("/api/v1/traces/{id}")].map(status), [200, 401, 401]);
    let refusal = output(&mut command(&format!("stores remove {store} --stores {store} --tls-dir agents/till-7")));
    assert!(refusal.unwrap_err().contains("is for the role agent"));
}

#[test]
fn settings_come_from_flags_then_the_environment_then_the_file() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("store.toml"), "data-dir = 'data'\nhttp = '0.0.0.0:1'").unwrap();
    let complaint = |environment: &[(&str, &str)], flags: &[&str]| {
        let mut store = backtrail(&["store"]);
        store.env("BACKTRAIL_CONFIG", dir.path().join("store.toml")).envs(environment.iter().copied());
        output(store.args(flags)).unwrap_err()
    };
    let environment = [("BACKTRAIL_HTTP", "0.0.0.0:2")];
    assert!(complaint(&[], &[]).contains("--http 0.0.0.0:1 is not a loopback address"));
    assert!(complaint(&environment, &[]).contains("--http 0.0.0.0:2 is not"));
    assert!(complaint(&environment, &["--http", "0.0.0.0:3"]).contains("--http 0.0.0.0:3 is not"));
    assert!(
        complaint(&[("BACKTRAIL_RETENTION", "3")], &[]).starts_with(r#"error: BACKTRAIL_RETENTION: "3" is not valid"#)
    );
}

#[test]
fn every_metric_in_the_alert_rules_is_served_before_anything_goes_wrong() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "1", "--coordinators", "1", "--stores", "1"]);
    // A node exports the ledger refusals once it has read them, since a zero before then would look like a rise.
    up.ledger_when(|_| true);
    let served: String =
        up.processes().map(|node| get(&format!("{}/metrics", text(&node["http"])), 200).unwrap()).collect();
    let rules = std::fs::read_to_string("../../deploy/prometheus/alerts.yml").unwrap();
    let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    let used: Vec<_> = words.filter(|word| word.starts_with("backtrail_")).collect();
    assert!(used.len() > 10);
    for metric in used {
        assert!(served.contains(&format!("# TYPE {metric} ")), "{metric}");
    }
}

#[test]
fn running_init_again_keeps_each_nodes_folder_the_secrets_and_the_operators_settings() {
    let dir = tempfile::tempdir().unwrap();
    let init =
        |stores| output(backtrail(&["init", "--coordinators", "c", "--stores", stores, "--dir"]).arg(dir.path()));
    let read = |path| std::fs::read_to_string(dir.path().join(path)).unwrap();
    init("a,b").unwrap();
    let (token, before) = (read("store-1/api.token"), read("store-1/store.toml") + "retention = \"7d\"\n");
    std::fs::write(dir.path().join("store-1/store.toml"), &before).unwrap();

    init("[::1]:9000,b").unwrap();
    let expected = before.replace(r#"["a:7430","#, r#"["[::1]:9000","#);
    assert_eq!(read("store-1/store.toml").parse::<toml::Table>(), expected.parse());
    assert!(read("store-2/store.toml").contains(r#"http = "[::1]:9001""#));
    assert_eq!(read("store-2/api.token"), token);
    assert!(init("a,a:7431").unwrap_err().contains("two nodes would use a:7431"));
}

#[test]
fn init_gives_each_node_its_own_zone_and_listens_on_both_versions_of_ip_for_a_name() {
    let dir = tempfile::tempdir().unwrap();
    let init =
        |stores| output(backtrail(&["init", "--coordinators", "z@east", "--stores", stores, "--dir"]).arg(dir.path()));
    let setting = |folder: &str, key: &str| {
        let file = dir.path().join(format!("{folder}/{}.toml", folder.split('-').next().unwrap()));
        let table: toml::Table = std::fs::read_to_string(file).unwrap().parse().unwrap();
        table.get(key).map_or("none", |value| value.as_str().unwrap()).to_owned()
    };
    let folders = ["store-0", "store-1", "store-2", "coordinator-0"];
    init("a@east,10.0.0.1:9000@west").unwrap();
    init("a,10.0.0.1:9000@north,c").unwrap();
    assert_eq!(folders.map(|folder| setting(folder, "zone")), ["east", "north", "none", "east"]);
    assert_eq!(
        folders.map(|folder| setting(folder, "listen")),
        ["[::]:7430", "0.0.0.0:9000", "[::]:7430", "[::]:7420"]
    );
    assert!(init("a@").unwrap_err().contains("for the zone"));
}

#[test]
fn a_name_that_init_refuses_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let init = |more: &[&str]| {
        output(backtrail(&["init", "--stores", "a", "--coordinators", "c", "--dir"]).arg(dir.path()).args(more))
    };
    let authority = || std::fs::read(dir.path().join("authority/ca.pem")).unwrap();
    init(&[]).unwrap();
    let before = authority();
    for flag in ["--web-names", "--agents", "--stores", "--coordinators"] {
        assert!(init(&[flag, "web.backtrail", "--new-authority"]).unwrap_err().contains("mark roles"));
        assert!(authority() == before, "{flag} replaced the authority");
        init(&[]).unwrap();
    }
}

#[test]
fn a_new_folder_does_not_get_the_settings_of_a_node_that_was_removed() {
    let dir = tempfile::tempdir().unwrap();
    let init =
        |stores| output(backtrail(&["init", "--coordinators", "z", "--stores", stores, "--dir"]).arg(dir.path()));
    let path = |number: u32| dir.path().join(format!("store-{number}/store.toml"));
    let read = |number| std::fs::read_to_string(path(number)).unwrap();
    init("a,b").unwrap();
    for (number, retention) in [(0, "30s"), (1, "30d")] {
        std::fs::write(path(number), format!("{}retention = \"{retention}\"\n", read(number))).unwrap();
    }
    init("c,b").unwrap();
    // None of these has a folder yet.
    init("d,e").unwrap();
    for number in 2..5 {
        assert!(read(number).contains("30d"), "store-{number} has {}", read(number));
    }
}

#[test]
fn a_node_that_is_listed_again_gets_the_present_settings_and_keeps_those_of_its_machine() {
    let dir = tempfile::tempdir().unwrap();
    let init =
        |stores| output(backtrail(&["init", "--coordinators", "z", "--stores", stores, "--dir"]).arg(dir.path()));
    let path = |number: u32| dir.path().join(format!("store-{number}/store.toml"));
    let read = |number| std::fs::read_to_string(path(number)).unwrap();
    init("a,b").unwrap();
    for (number, more) in [(0, "retention = \"30s\"\nmax-disk = \"7GB\""), (1, "retention = \"30d\"")] {
        std::fs::write(path(number), read(number) + more).unwrap();
    }
    init("b").unwrap();
    init("c,a,b").unwrap();
    for number in 0..3 {
        assert!(read(number).contains("30d"), "store-{number} has {}", read(number));
        assert_eq!(read(number).contains("7GB"), number == 0);
    }
    assert!(read(0).contains(r#"advertise = "a:7430""#) && read(0).contains("c:7430"), "{}", read(0));
}

#[test]
fn new_folders_and_a_new_authority_keep_the_operators_settings_and_a_missing_authority_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let init = |more: &[&str]| output(backtrail(&["init", "--coordinators", "c", "--dir"]).arg(dir.path()).args(more));
    let read = |path: &str| std::fs::read_to_string(dir.path().join(path)).unwrap();
    let add = |path, line| std::fs::write(dir.path().join(path), read(path) + line).unwrap();
    init(&["--stores", "a", "--web-names", "traces.example.com"]).unwrap();
    std::fs::write(dir.path().join("agent/agent.toml"), read("agent/agent.toml").replace("c:7420", "any:7420"))
        .unwrap();
    add("store-0/store.toml", "retention = \"720h\"\n");
    add("agent/agent.toml", "rules = \"rules.toml\"\n");
    std::fs::write(dir.path().join("agent/rules.toml"), "# Redact").unwrap();
    let secrets = || ["store-0/ca.pem", "oncall/api.token", "agent/node.token", "authority/cluster.key"].map(read);
    let before = secrets();

    init(&["--stores", "a,b", "--agents", "till", "--new-authority"]).unwrap();
    let setting = |path, key: &str| read(path).parse::<toml::Table>().unwrap()[key].as_str().unwrap().to_owned();
    assert_eq!(["retention", "advertise"].map(|key| setting("store-1/store.toml", key)), ["720h", "b:7430"]);
    assert_eq!(read(&format!("agents/till/{}", setting("agents/till/agent.toml", "rules"))), "# Redact");
    assert!(read("agent/agent.toml").contains("any:7420") && read("agents/till/agent.toml").contains("any:7420"));
    assert!(read("authority/web-names.json").contains("traces.example.com"));
    let after = secrets();
    assert_eq!([0, 1, 2, 3].map(|place| after[place] == before[place]), [false, false, false, true]);

    // Version 0.4.0 kept no list of the hosts that have their own certificates.
    std::fs::remove_file(dir.path().join("authority/agents.json")).unwrap();
    init(&["--stores", "a,b", "--new-authority"]).unwrap();
    assert_eq!(read("agents/till/ca.pem"), read("store-0/ca.pem"));
    let after = secrets();

    std::fs::rename(dir.path().join("authority"), dir.path().join("safe")).unwrap();
    assert!(init(&["--stores", "a,b,d"]).unwrap_err().contains("but not their authority/"));
    assert_eq!(read("store-0/ca.pem"), after[0]);
}

#[test]
fn an_init_that_cannot_write_leaves_the_settings_as_they_were() {
    let dir = tempfile::tempdir().unwrap();
    let init = ["init", "--coordinators", "c", "--stores", "a", "--dir"];
    output(backtrail(&init).arg(dir.path())).unwrap();
    let contents = || files(dir.path()).into_iter().map(|file| (std::fs::read(&file).unwrap(), file));
    let before: std::collections::BTreeSet<_> = contents().collect();
    let mut with_no_room = std::process::Command::new("sh");
    with_no_room.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$@""#, "sh", env!("CARGO_BIN_EXE_backtrail")]);
    assert!(output(with_no_room.args(init).arg(dir.path())).unwrap_err().contains("cannot write"));
    let changed: Vec<_> = contents().filter(|file| !before.contains(file)).map(|(_, path)| path).collect();
    assert!(changed.is_empty(), "{changed:?}");
}

#[test]
fn init_keeps_the_owner_and_mode_of_a_file_that_it_replaces() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    let dir = tempfile::tempdir().unwrap();
    let init =
        || output(backtrail(&["init", "--coordinators", "c", "--stores", "a", "--dir"]).arg(dir.path())).unwrap();
    init();
    let file = dir.path().join("agent/agent.toml");
    std::fs::set_permissions(&file, std::fs::Permissions::from_mode(0o640)).unwrap();
    // Only root can give a file away.
    chown(&file, Some(65534), Some(65534)).ok();
    let access = || file.metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    init();
    assert_eq!(access(), before);
}
