//! Tells from the kernel's own counts whether the machine kept a run waiting for a CPU.

use std::collections::HashMap;
use std::fs::{read_dir, read_to_string};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);

/// Adds, for each thread of the process and of its descendants, how long it has waited for a CPU so far.
fn read_waits(pid: &str, waits: &mut HashMap<PathBuf, Duration>) {
    for thread in read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let [counts, children] =
            ["schedstat", "children"].map(|name| read_to_string(thread.join(name)).unwrap_or_default());
        let waited_ns = counts.split(' ').nth(1).and_then(|ns| ns.parse().ok());
        waits.insert(thread, Duration::from_nanos(waited_ns.unwrap_or(0)));
        children.split_whitespace().for_each(|child| read_waits(child, waits));
    }
}

/// Runs the command. Also returns the longest that one of its threads waited for a CPU between two readings, a second apart.
pub fn output_and_longest_wait(command: &mut Command) -> (Output, Duration) {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, (running, ended)) = (child.id().to_string(), channel::<()>());
    let watcher = std::thread::spawn(move || {
        let (mut longest, mut before) = (Duration::ZERO, HashMap::new());
        while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let mut now = HashMap::new();
            read_waits(&pid, &mut now);
            let since = |(thread, waited): (_, &Duration)| Some(waited.saturating_sub(*before.get(thread)?));
            longest = now.iter().filter_map(since).fold(longest, Duration::max);
            before = now;
        }
        longest
    });
    let output = child.wait_with_output().unwrap();
    drop(running);
    (output, watcher.join().unwrap())
}
