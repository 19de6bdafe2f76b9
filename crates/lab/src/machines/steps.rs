//! Carries out the steps that concern one machine's nodes.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::Machine;
use crate::cluster::{Node, Site, eventually};
use crate::scenario::{Act, Step, Who};
use crate::usage::Meter;

const PATIENCE: Duration = Duration::from_secs(90);

/// Whether a scenario's step needs nothing but a signal to a coordinator or a store node.
pub fn is_signal(&Step(_, act, who): &Step) -> bool {
    matches!(act, Act::Pause | Act::Resume | Act::Kill)
        && !matches!(who, Who::Agents | Who::Applications | Who::IdleAgent)
}

impl Machine {
    pub(super) async fn take_steps(&self, nodes: &mut [Node], site: &RefCell<Site>, meter: &Meter) -> Result<()> {
        for &Step(at, act, who) in &self.programme.steps {
            for node in nodes.iter_mut().filter(|node| who.includes(&node.name)) {
                self.clock.reach(at * self.programme.size.seconds).await;
                if act == Act::Stop {
                    node.set_program(self.args.upgrade_to.as_deref());
                }
                take(act, node, site, meter).await.with_context(|| format!("{act:?} {}", node.name))?;
            }
        }
        Ok(())
    }
}

async fn take(act: Act, node: &mut Node, site: &RefCell<Site>, meter: &Meter) -> Result<()> {
    match act {
        Act::Pause => node.signal(Signal::STOP),
        Act::Resume => node.signal(Signal::CONT),
        Act::ShutDown => node.signal(Signal::USR1),
        Act::Kill | Act::Stop => {
            node.signal(if act == Act::Kill { Signal::KILL } else { Signal::TERM });
            ensure!(eventually(PATIENCE, || async { !node.is_running() }).await, "still running after {PATIENCE:?}");
        }
        Act::Wipe => {
            let node = node.clone();
            tokio::task::spawn_blocking(move || node.wipe()).await??
        }
        Act::Start | Act::Join => {
            site.borrow_mut().start(node)?;
            node.meter(meter);
        }
        // The checker takes this step.
        Act::AwaitRebuilt => {}
        _ => anyhow::bail!("no machine can take this step alone"),
    }
    Ok(())
}
