//! A cluster's processes on this machine: those of `backtrail up`, and those that the lab starts itself.

use std::fs::File;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use backtrail_node::Role;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::{Deserialize, Serialize};

use crate::usage::Meter;

const POLL: Duration = Duration::from_millis(20);

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Node {
    pub role: String,
    pub name: String,
    pub pid: u32,
    pub command: Vec<String>,
    pub http: String,
    pub data_dir: Option<PathBuf>,
    pub otlp_http: Option<String>,
}

impl Node {
    pub fn role(&self) -> Option<Role> {
        Role::ALL.into_iter().find(|role| role.name() == self.role)
    }

    pub fn flag(&self, name: &str) -> Option<&str> {
        self.command.iter().skip_while(|word| *word != name).nth(1).map(String::as_str)
    }

    pub fn set_flag(&mut self, name: &str, value: &str) {
        match self.command.iter().position(|word| word == name) {
            Some(place) => self.command[place + 1] = value.to_owned(),
            None => self.command.extend([name.to_owned(), value.to_owned()]),
        }
    }

    /// With `None` the node keeps its program.
    pub fn set_program(&mut self, program: Option<&Path>) {
        program.into_iter().for_each(|program| self.command[0] = program.display().to_string());
    }

    /// A node like this one that has not started, with addresses and a folder of its own.
    pub fn sibling(&self, name: String, dir: PathBuf) -> Result<Self> {
        let (listen, http, dir_text) = (free_address()?, free_address()?, dir.display().to_string());
        let mut node =
            Self { pid: 0, http: format!("http://{http}"), data_dir: Some(dir), otlp_http: None, ..self.clone() };
        let addresses = [("--listen", &listen[..]), ("--advertise", &listen), ("--http", &http)];
        let unused = [("--otlp-grpc", "127.0.0.1:0"), ("--otlp-http", "127.0.0.1:0")];
        for (flag, value) in
            addresses.into_iter().chain(unused).chain([("--name", &name[..]), ("--data-dir", &dir_text)])
        {
            if node.flag(flag).is_some() {
                node.set_flag(flag, value);
            }
        }
        Ok(Self { name, ..node })
    }

    /// A process that has ended but is not reaped yet does not count.
    pub fn is_running(&self) -> bool {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid)).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with('Z') || rest.split(' ').nth(17) != Some("1"))
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32) {
            kill_process(pid, signal).ok();
        }
    }

    /// Removes its data directory. That is moved away first, since an application that runs on makes its ring again at once.
    pub fn wipe(&self) -> Result<()> {
        let dir = self.data_dir.as_ref().context("it has no data directory")?;
        std::fs::rename(dir, dir.with_extension("gone"))?;
        Ok(std::fs::remove_dir_all(dir.with_extension("gone"))?)
    }

    pub fn meter(&self, meter: &Meter) {
        meter.follow_process(self.pid, self.role().map_or(crate::usage::LAB, |role| role as usize));
        let port = self.flag("--listen").and_then(|address| address.rsplit_once(':')?.1.parse().ok());
        if let Some((port, role)) = port.zip(self.role()) {
            meter.follow_port(port, role);
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<Node>,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join("cluster.json");
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}: is `backtrail up` running there?", path.display()))
    }

    /// In order of their numbers.
    pub fn with_role(&self, role: Role) -> Vec<Node> {
        let mut nodes: Vec<_> = self.nodes.iter().filter(|node| node.role() == Some(role)).cloned().collect();
        nodes.sort_by_key(|node| (node.name.len(), node.name.clone()));
        nodes
    }
}

/// The product's program, which lies beside the lab's.
pub fn product() -> Result<PathBuf> {
    beside_the_lab("backtrail")
}

pub fn beside_the_lab(program: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(program);
    ensure!(path.exists(), "{} is missing: build the whole workspace, so that it lies beside the lab", path.display());
    Ok(path)
}

/// It is on a loopback address of its own. On 127.0.0.1, any outgoing connection could take the port before it is bound.
pub fn free_address() -> Result<String> {
    let host = std::net::Ipv4Addr::from(rand::random_range(0x7f01_0000..0x7fff_0000_u32));
    Ok(std::net::TcpListener::bind((host, 0))?.local_addr()?.to_string())
}

/// The end of a node that the lab started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    pub name: String,
    /// By SIGKILL, or it stopped in good order as it does on SIGTERM.
    pub was_ended: bool,
    pub last_words: String,
}

/// The processes and the folder of one run. Dropping it ends the former and removes the latter.
pub struct Site {
    /// Stopped in order, so that it frees the agents' pools.
    up: Option<Child>,
    /// With their names.
    children: Vec<(String, Child)>,
    pub dir: PathBuf,
    pub logs: PathBuf,
    /// In place of the [`product`].
    pub program: Option<PathBuf>,
}

impl Site {
    /// `dir` is made, and is removed at the end. Logs go there too, unless they have a folder of their own.
    pub fn new(dir: PathBuf, logs: Option<PathBuf>) -> Result<Self> {
        let make = |dir: &Path| std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()));
        make(&dir)?;
        let site = Self { up: None, children: Vec::new(), logs: dir.join("logs"), dir, program: None };
        match logs {
            Some(logs) => {
                make(&logs)?;
                std::fs::remove_file(&site.logs).ok();
                std::os::unix::fs::symlink(logs.canonicalize()?, &site.logs)?
            }
            None => make(&site.logs)?,
        }
        Ok(site)
    }

    pub fn product(&self) -> Result<PathBuf> {
        self.program.clone().map_or_else(product, Ok)
    }

    fn spawn(&self, name: &str, command: &[String]) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.logs.join(format!("{name}.log")))?;
        let mut process = Command::new(&command[0]);
        // In a group of its own it does not see Ctrl-C, and is stopped in its turn.
        process.args(&command[1..]).stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).process_group(0);
        process.spawn().with_context(|| format!("cannot start {}", command[0]))
    }

    pub fn start(&mut self, node: &mut Node) -> Result<()> {
        let child = self.spawn(&node.name, &node.command)?;
        node.pid = child.id();
        self.children.push((node.name.clone(), child));
        Ok(())
    }

    /// The nodes that have ended since the last call.
    pub fn deaths(&mut self) -> Vec<Death> {
        let mut ended = Vec::new();
        self.children.retain_mut(|(name, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        let death = |(name, status): (String, ExitStatus)| Death {
            was_ended: status.success() || status.signal() == Some(Signal::KILL.as_raw()),
            last_words: format!("{status}: {}", self.last_words(&name)),
            name,
        };
        ended.into_iter().map(death).collect()
    }

    /// How a node ended, since a signal leaves nothing in its own log.
    pub fn ending(&self, name: &str) -> String {
        let Some((_, child)) = self.children.iter().rfind(|(own, _)| own == name) else {
            let log = std::fs::read_to_string(self.logs.join("up.log")).unwrap_or_default();
            let status = log.rsplit_once(&format!("{name} ended with ")).and_then(|(_, rest)| rest.split_once(". "));
            return status.map_or("no status", |(status, _)| status).into();
        };
        let status = waitid(
            WaitId::Pid(Pid::from_child(child)),
            WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT,
        );
        match status.ok().flatten().map(|status| (status.terminating_signal(), status.exit_status())) {
            Some((Some(signal), _)) => format!("signal: {signal}"),
            Some((_, Some(code))) => format!("exit status: {code}"),
            _ => "no status".into(),
        }
    }

    pub fn last_words(&self, name: &str) -> String {
        let log = std::fs::read_to_string(self.logs.join(format!("{name}.log"))).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(12)..].join("\n")
    }

    /// Runs `backtrail up` with these flags, and returns once every node is ready.
    pub async fn up(&mut self, flags: Vec<String>) -> Result<Manifest> {
        let start =
            [self.product()?.display().to_string(), "up".into(), "--dir".into(), self.dir.display().to_string()];
        let up = self.spawn("up", &[&start[..], &flags].concat())?;
        let up = self.up.insert(up);
        while !self.dir.join("cluster.json").exists() {
            if let Some(status) = up.try_wait()? {
                self.up = None;
                bail!("`backtrail up` ended with {status}:\n{}", self.last_words("up"));
            }
            tokio::time::sleep(POLL).await;
        }
        Manifest::read(&self.dir)
    }

    /// The kind of file system that holds the store nodes' data.
    pub fn medium(&self) -> &'static str {
        const TMPFS_MAGIC: i64 = 0x0102_1994;
        if rustix::fs::statfs(&self.dir).is_ok_and(|fs| fs.f_type == TMPFS_MAGIC) { "tmpfs" } else { "disk" }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.children.iter_mut().for_each(|(_, child)| _ = child.kill());
        self.children.iter_mut().for_each(|(_, child)| _ = child.wait());
        if let Some(mut up) = self.up.take() {
            kill_process(Pid::from_child(&up), Signal::TERM).ok();
            up.wait().ok();
        }
        std::fs::remove_dir_all(&self.dir).ok();
    }
}

/// Polls until `holds`, and tells whether it did so in time.
pub async fn eventually<F: Future<Output = bool>>(patience: Duration, mut holds: impl FnMut() -> F) -> bool {
    let start = Instant::now();
    while !holds().await {
        if start.elapsed() > patience {
            return false;
        }
        tokio::time::sleep(POLL).await;
    }
    true
}
