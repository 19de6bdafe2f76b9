//! Runs the lab's program as a user does.

#![allow(dead_code, reason = "each test program uses some of it")]

pub mod starvation;

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_backtrail-lab");

/// The product's program, beside the lab's. Testing the whole workspace builds it and the light hosts', and otherwise this does.
pub fn product() -> &'static Path {
    static PRODUCT: LazyLock<std::path::PathBuf> = LazyLock::new(|| {
        let path = Path::new(LAB).with_file_name("backtrail");
        if !path.exists() || !path.with_file_name("backtrail-light-hosts").exists() {
            let release = (!cfg!(debug_assertions)).then_some("--release");
            assert!(
                Command::new(env!("CARGO"))
                    .args(["build", "-p", "backtrail", "-p", "backtrail-agent"])
                    .args(release)
                    .status()
                    .unwrap()
                    .success()
            );
        }
        path
    });
    &PRODUCT
}

pub fn lab(arguments: &str) -> Command {
    product();
    let mut command = Command::new(LAB);
    command.args(arguments.split_whitespace());
    command
}

/// Tests that start clusters take turns, so that two cores are enough.
pub fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A process that is asked to stop when the test ends, however it ends.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        if self.0.try_wait().is_ok_and(|status| status.is_none()) {
            kill_process(Pid::from_child(&self.0), Signal::TERM).ok();
            self.0.wait().ok();
        }
    }
}

pub fn until<T>(what: &str, mut found: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(start.elapsed() < Duration::from_secs(90), "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn read_json(path: &Path) -> Option<Value> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

/// A running `backtrail up`.
pub struct Cluster {
    _up: Running,
    pub dir: tempfile::TempDir,
    manifest: Value,
    client: reqwest::Client,
    runtime: tokio::runtime::Runtime,
}

impl Cluster {
    pub fn start(hosts: u32) -> Self {
        Self::start_with(&["--hosts", &hosts.to_string()])
    }

    pub fn start_with(flags: &[&str]) -> Self {
        let (dir, mut up) = (tempfile::tempdir().unwrap(), Command::new(product()));
        up.arg("up").args(flags).arg("--dir").arg(dir.path()).stdout(Stdio::null());
        Self {
            _up: Running(up.spawn().unwrap()),
            manifest: until("the cluster", || read_json(&dir.path().join("cluster.json"))),
            dir,
            client: reqwest::Client::builder().no_proxy().build().unwrap(),
            runtime: tokio::runtime::Runtime::new().unwrap(),
        }
    }

    pub fn node(&self, name: &str) -> &Value {
        self.manifest["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).unwrap()
    }

    pub fn is_ready(&self, name: &str) -> bool {
        let request = self.client.get(format!("{}/ready", self.node(name)["http"].as_str().unwrap()));
        self.runtime.block_on(async { request.send().await }).is_ok_and(|response| response.status().is_success())
    }

    /// A GET of the store's API, or a POST of `body`. The answer is null if none came.
    pub fn ask(&self, path: &str, body: Option<Value>) -> Value {
        let url = format!("{}/api/v1/{path}", self.node("store-0")["http"].as_str().unwrap());
        let request = body.map_or(self.client.get(&url), |body| self.client.post(&url).json(&body));
        self.runtime.block_on(async { request.send().await?.json().await }).unwrap_or_default()
    }
}
