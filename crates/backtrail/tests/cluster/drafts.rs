//! Drafts between real nodes, under TLS.

use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

#[test]
fn a_failure_is_shown_before_it_is_stored_and_no_script_takes_that_for_an_acknowledgement() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--demo", "--tls"]);
    // A busy machine may pass a draft's few seconds by, so each attempt has a request of its own.
    let id = eventually(|| {
        let id = up.failing_request();
        let draft = json(&up.ask(&["trace", &id, "--draft", "--json", "--wait", "30s"])?);
        holds(draft["settling"] == true, &draft)?;
        assert!(draft["revision"].is_null() && draft["complete"] == false && draft["resourceSpans"][0].is_object());
        let for_scripts = up.ask(&["search", "--json", "--limit", "500"])?;
        assert!(!for_scripts.contains(r#""settling":true"#), "{for_scripts}");
        let listed = up.ask(&["search", "--attribute", "parcel.to=atlantis"])?;
        holds(listed.lines().any(|line| line.contains(&id) && line.contains("settling")), &listed)?;

        let [shown, stored] = std::thread::scope(|scope| {
            let stored = scope.spawn(|| up.ask(&["trace", &id, "--json"]));
            [up.ask(&["trace", &id]), stored.join().unwrap()]
        });
        let shown = shown?;
        assert_eq!(json(&stored?)["revision"], 1);
        assert!(shown.contains(", revision 1: "), "{shown}");
        holds(shown.contains("settling and not yet stored") && shown.contains("no tariff table"), &shown).map(|()| id)
    });

    let paused = Pid::from_raw(up.named("coordinator-0")["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(paused, Signal::STOP).unwrap();
    eventually(|| up.ask(&["trace", &id, "--draft"]));
    eventually(|| up.ask(&["search", "--limit", "500"]).and_then(|listed| holds(listed.contains(&id), &listed)));
    kill_process(paused, Signal::CONT).unwrap();
}
