//! A store with a bucket, through the program's flags and commands.

use crate::support::*;

#[test]
fn on_call_keeps_and_deletes_traces_that_have_moved_and_each_change_is_audited() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let flags = format!(
        "--bucket file://{}/bucket --move-after 2s --move-once-quiet-for 2s --retention error=30d,slow=7d",
        dir.path().display()
    );
    let up = Up::start(dir.path(), &["--demo", "--stores", "1", "--store-flags", &flags]);
    let [kept, deleted, matched] = [(); 3].map(|()| up.failing_request());
    [&kept, &deleted, &matched].iter().for_each(|id| _ = up.complete_trace(id));
    let metrics = format!("{}/metrics", text(&up.named("store-0")["http"]));
    eventually(|| holds(!get(&metrics, 200)?.contains("moved_traces_total 0\n"), "nothing has moved"));
    let says = |arguments: &[&str], expected: &str| {
        let said = up.ask(arguments).unwrap_or_else(|complaint| complaint);
        assert!(said.contains(expected), "{arguments:?}: {said}");
    };

    says(&["keep", &kept], "is kept until");
    says(&["trace", &kept], "It is kept, and does not expire");
    says(&["keep", "--release", &kept], "expires at");
    says(&["trace", &kept], "It expires at");
    says(&["delete", &deleted], "Deleted trace");
    says(&["trace", &deleted], "was deleted at");
    says(&["keep", &deleted], "was deleted at");
    // Its coordinator has a draft of this one for some seconds more.
    let fresh = up.failing_request();
    eventually(|| up.ask(&["delete", &fresh]));
    for _ in 0..5 {
        says(&["trace", &fresh, "--draft"], "was deleted at");
        assert!(!up.ask(&["search", "--attribute", "parcel.to=atlantis"]).unwrap().contains(&fresh));
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    says(&["search", "--delete"], "give a condition");
    says(&["search", "{}", "--delete"], "give a condition");
    says(&["search", "--attribute", "parcel.to=atlantis", "--delete", "--json"], &matched);
    says(&["trace", &matched], "was deleted at");

    let log = std::fs::read_to_string(dir.path().join("logs/store-0.log")).unwrap();
    for action in [format!("PUT /api/v1/traces/{kept}/keep"), format!("DELETE /api/v1/traces/{deleted}"), matched] {
        assert!(log.lines().any(|line| line.contains("backtrail::audit") && line.contains(&action)), "{action}: {log}");
    }
    assert!(!log.contains("atlantis"), "a search may hold the data that has leaked");
}
