//! On-call at work during the load: plain reads of traces that were acknowledged, and searches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Deserialize;
use tokio::sync::mpsc;

use super::Subject;
use crate::api::Head;
use crate::check::Tally;
use crate::load::{Key, Load};
use crate::random::Random;

const READ_INTERVAL: Duration = Duration::from_millis(20);
/// This share of the earlier traces is also read by `revision=latest`.
const LATEST_SHARE: f64 = 0.25;
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);
/// A larger trace is left to the final check, which streams it.
const MAX_SPANS: u64 = 2000;
const SEARCHES: [&str; 4] =
    ["class=error&limit=20", "service=gateway-0&min_duration=100ms", "host=host-3&limit=50", "attribute=lab.visit=40"];

/// A plain read of a trace that some store node had acknowledged.
#[derive(Clone, Debug)]
pub struct Read {
    pub key: Key,
    pub at_ms: u32,
    pub head: Head,
    pub digest: u64,
    pub took_us: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Reads {
    pub answered: Vec<Read>,
    pub searches_us: Vec<u32>,
    /// Reads and searches that got an error or no answer.
    pub unavailable: u64,
    /// Reads of a latest revision: how many were answered, and why the others were not.
    pub latest_answered: u64,
    pub latest_failed: Vec<String>,
}

pub async fn run(subject: Arc<Subject>, acknowledged: mpsc::Receiver<Key>) -> Reads {
    let (mut reads, mut searches) = (Reads::default(), Reads::default());
    tokio::select! {
        () = read(&subject, acknowledged, &mut reads) => {}
        () = search(&subject, &mut searches) => {}
    }
    Reads { searches_us: searches.searches_us, unavailable: reads.unavailable + searches.unavailable, ..reads }
}

/// Takes turns between a trace that was just acknowledged and any that was read before.
async fn read(subject: &Subject, mut acknowledged: mpsc::Receiver<Key>, reads: &mut Reads) {
    let mut random = Random::new(0);
    while let Some(fresh) = acknowledged.recv().await {
        let earlier = reads.answered.get(random.below(reads.answered.len() as u32) as usize).map(|read| read.key);
        for key in std::iter::once(fresh).chain(earlier) {
            let request = subject.schedule.request(key);
            if request.spans() > MAX_SPANS {
                continue;
            }
            let (start, at_ms) = (Instant::now(), subject.clock.ms());
            let body = subject.read(request.trace).await;
            let took_us = start.elapsed().as_micros() as u32;
            match body {
                Ok(body) => {
                    let json = serde_json::from_slice(&body).unwrap_or_default();
                    let mut tally = Tally::new(&request, subject.schedule.cast());
                    tally.add_json(&json);
                    let head = Head::deserialize(&json).unwrap_or_default();
                    reads.answered.push(Read { key, at_ms, head, digest: tally.digest, took_us });
                }
                Err(_) => reads.unavailable += 1,
            }
            tokio::time::sleep(READ_INTERVAL).await;
        }
        if let Some(key) = earlier.filter(|_| random.chance(LATEST_SHARE)) {
            let trace = subject.schedule.trace(key);
            match subject.stores.ask(|store| async move { subject.store_api.latest(&store, trace).await }).await {
                Ok(()) => reads.latest_answered += 1,
                Err(error) => reads.latest_failed.push(format!("at {} ms: {error:#}", subject.clock.ms())),
            }
        }
    }
}

async fn search(subject: &Subject, reads: &mut Reads) {
    subject.clock.reach(0.0).await;
    for query in SEARCHES.iter().cycle() {
        tokio::time::sleep(SEARCH_INTERVAL).await;
        let (start, query) =
            (Instant::now(), &format!("{query}{}", if subject.takes_drafts { "&draft=true" } else { "" }));
        match subject.stores.ask(|store| async move { subject.store_api.search(&store, query).await }).await {
            Ok(()) => reads.searches_us.push(start.elapsed().as_micros() as u32),
            Err(_) => reads.unavailable += 1,
        }
    }
}
