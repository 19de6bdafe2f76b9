//! The rules file, as an operator edits it.

use std::sync::mpsc;
use std::time::Duration;

use backtrail_sdk::{Class, TraceId};

use crate::inputs::{REASON, recorder, request};
use crate::support::{AgentProcess, Seen, become_agent_if_asked, coordinator, eventually};

#[test]
fn the_rules_file_is_reloaded_and_a_bad_one_leaves_the_old_rules() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["the_rules_file_is_reloaded"];
    let (folder, (sender, leaks)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(_, stream, _) = event {
            sender.send(stream.windows(6).any(|text| text == b"secret")).unwrap();
        }
    });
    let (rules, recorder) = (folder.path().join("rules.toml"), recorder(folder.path()));
    let flags = ["--pool-size=1MiB", &format!("--rules={}", rules.display())];
    let start = || AgentProcess::start(THIS_TEST, folder.path(), coordinator, &flags);
    assert!(!start().child.wait().unwrap().success(), "it does not start without its rules");
    std::fs::write(&rules, "redact = [\"note\"]").unwrap();
    let agent = start();
    agent.wait_until_ready();
    for (trace, text, rejected, leaked) in [(1, "redact = oops", 1.0, false), (2, "redact = [\"other\"]", 0.0, true)] {
        std::fs::write(&rules, text).unwrap();
        eventually("the file has been read", || agent.metric("rules_rejected") == rejected);
        request(&recorder, trace.into(), "secret");
        assert!(recorder.trigger(trace.into(), Class::Error, REASON));
        assert_eq!(leaks.recv().unwrap(), leaked);
    }
}

#[test]
fn an_agent_that_restarts_after_a_bad_edit_keeps_its_last_good_rules() {
    become_agent_if_asked();
    const THIS_TEST: &[&str] = &["an_agent_that_restarts_after_a_bad_edit"];
    let (folder, (sender, streams)) = (tempfile::tempdir().unwrap(), mpsc::channel());
    let coordinator = coordinator(Duration::ZERO, Default::default(), move |event| {
        if let Seen::Trace(_, stream, _) = event {
            sender.send(String::from_utf8_lossy(stream).into_owned()).unwrap();
        }
    });
    let start = |name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        let flags = ["--pool-size=1MiB", &format!("--rules={}", path.display())];
        AgentProcess::start(THIS_TEST, folder.path(), coordinator, &flags)
    };
    start("rules.toml", "redact = ['note']").wait_until_ready();
    assert!(!start("other.toml", "[[rule]").child.wait().unwrap().success(), "no good rules were ever in that file");

    let agent = start("rules.toml", "[[rule]");
    agent.wait_until_ready();
    assert_eq!(agent.metric("rules_rejected"), 1.0);
    let (recorder, trace) = (recorder(folder.path()), TraceId::from(7));
    request(&recorder, trace, "secret");
    assert!(recorder.trigger(trace, Class::Error, REASON));
    let stream = streams.recv().unwrap();
    assert!(stream.contains("[redacted]") && !stream.contains("secret"));
}
