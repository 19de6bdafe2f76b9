//! A slow disk for one process, without privileges: a seccomp filter hands each `fsync` and `fdatasync` to a
//! supervisor, which lets it go on when such a disk would have written what came before it.
//!
//! The control file holds two numbers: the disk's bytes a second, or 0 for no limit, and the milliseconds that each
//! sync takes on top. While there is no such file, the disk is as quick as the real one. Reads are never slowed.
#![allow(unsafe_code, reason = "seccomp's notifications have no safe wrapper")]

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};

#[derive(Debug, clap::Args)]
pub struct Args {
    control: PathBuf,
    /// The node to become. Without it, this is the supervisor, and its standard input is the filter's listener
    #[arg(last = true)]
    command: Vec<String>,
}

/// The same command on a disk that `control` governs. It keeps its process ID.
pub fn wrap(control: &Path, command: &[String]) -> Result<Vec<String>> {
    let [lab, control] = [&std::env::current_exe()?, control].map(|path| path.display().to_string());
    Ok([&[lab, "slow-disk".into(), control, "--".into()], command].concat())
}

/// The bytes that the process has written to files on a disk. Those on tmpfs do not count.
pub fn written(pid: u32) -> u64 {
    let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok()).unwrap_or_default()
}

pub fn run(Args { control, command }: Args) -> Result<()> {
    let Some((program, arguments)) = command.split_first() else { return supervise(&control) };
    let listener = intercept_syncs().context("cannot install a seccomp filter")?;
    Command::new(std::env::current_exe()?).arg("slow-disk").arg(control).stdin(listener).spawn()?;
    Err(Command::new(program).args(arguments).exec().into())
}

fn intercept_syncs() -> io::Result<OwnedFd> {
    let step = |code: u32, k: u32, jt: u8| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0), // The call's number.
        step(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fsync as u32, 2),
        step(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_fdatasync as u32, 1),
        step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
        step(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0),
    ];
    let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER);
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: `filter` and its steps outlive the call, which returns a descriptor that nothing else owns.
    unsafe {
        match libc::syscall(libc::SYS_seccomp, mode, flags, &raw const filter) {
            -1 => Err(io::Error::last_os_error()),
            listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
        }
    }
}

fn supervise(control: &Path) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let (node, mut synced, mut busy_until) = (std::os::unix::process::parent_id(), 0, Instant::now());
    while std::os::unix::process::parent_id() == node {
        // SAFETY: the structure holds only integers, and it is the one that this request fills.
        let (sync, status) = unsafe {
            let mut sync: libc::seccomp_notif = std::mem::zeroed();
            let status = libc::ioctl(0, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut sync);
            (sync, status)
        };
        if status != 0 {
            // A signal took the caller out of its call, which it will make again.
            continue;
        }
        let before = std::mem::replace(&mut synced, written(node));
        let setting = std::fs::read_to_string(control).unwrap_or_default();
        let mut numbers = setting.split_whitespace().map_while(|number| number.parse::<f64>().ok());
        let [bytes_per_s, sync_ms] = [(); 2].map(|()| numbers.next().unwrap_or_default());
        let writing_s = if bytes_per_s > 0.0 { synced.saturating_sub(before) as f64 / bytes_per_s } else { 0.0 };
        busy_until = if setting.is_empty() { Instant::now() } else { busy_until.max(Instant::now()) };
        busy_until += Duration::from_secs_f64(writing_s);
        let due = busy_until + Duration::from_secs_f64(sync_ms / 1e3);
        std::thread::spawn(move || {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let mut answer = libc::seccomp_notif_resp { id: sync.id, val: 0, error: 0, flags };
            // SAFETY: the structure is the one that this request reads.
            unsafe { libc::ioctl(0, libc::SECCOMP_IOCTL_NOTIF_SEND, &raw mut answer) };
        });
    }
    Ok(())
}
