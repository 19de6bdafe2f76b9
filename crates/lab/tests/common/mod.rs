//! Runs the lab's program as a user does.

use std::path::Path;
use std::process::{Child, Command};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use rustix::process::{Pid, Signal, kill_process};

const LAB: &str = env!("CARGO_BIN_EXE_backtrail-lab");

/// The product's program, beside the lab's. Testing the whole workspace builds it, and otherwise this does.
pub fn product() -> &'static Path {
    static PRODUCT: LazyLock<std::path::PathBuf> = LazyLock::new(|| {
        let path = Path::new(LAB).with_file_name("backtrail");
        if !path.exists() {
            let release = (!cfg!(debug_assertions)).then_some("--release");
            assert!(
                Command::new(env!("CARGO"))
                    .args(["build", "-p", "backtrail"])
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
