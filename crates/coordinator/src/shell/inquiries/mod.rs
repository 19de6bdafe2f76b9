//! The coordinator's side of [inquiries](backtrail_wire::inquiry). It runs beside the core, on the runtime's threads.

mod rates;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use backtrail_model::HostId;
use backtrail_wire::inquiry::{FleetMatches, HostAnswer, HostQuestion, Inquiry, PoolMatches, PoolSearch};
use backtrail_wire::tagged;
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use rates::Sums;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, interval, sleep, sleep_until};

use super::driver::{Event, Inbox};
use crate::Coordinator;

/// A search waits this much longer for a host than the host may take.
const ANSWER_TIME: Duration = Duration::from_millis(500);
const LONGEST_DELAY: Duration = Duration::from_secs(5);
/// A host that has not answered is asked again this often, in case its link is new.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// All hosts together answer one search with about this many traces at most.
const MOST_ANSWERED_TRACES: usize = 100_000;
const MOST_SEARCHES: usize = 64;

pub(super) struct Inquiries {
    inbox: Arc<Inbox>,
    /// By [`PoolSearch::id`].
    searches: Mutex<HashMap<u64, mpsc::UnboundedSender<(HostId, PoolMatches)>>>,
    sums: Mutex<Sums>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Inquiries {
    pub(super) fn new(inbox: &Arc<Inbox>) -> Arc<Self> {
        Arc::new(Self { inbox: inbox.clone(), searches: Mutex::default(), sums: Sums::new(rand::random()).into() })
    }

    /// Takes the hosts' answers, and asks for their rates. It never ends by itself.
    pub(super) async fn run(self: Arc<Self>) {
        let (sink, mut answers) = futures::channel::mpsc::unbounded();
        self.with_core(|core| core.pass_answers_to(sink)).await;
        let take_answers = async {
            while let Some((host, answer)) = answers.next().await {
                match answer {
                    HostAnswer::Matches(found) => {
                        _ = lock(&self.searches).get(&found.id).map(|it| it.send((host, found)))
                    }
                    HostAnswer::Rates(reports) => reports.iter().for_each(|report| lock(&self.sums).add(host, report)),
                }
                tokio::task::consume_budget().await;
            }
        };
        let ask_for_rates = async {
            for tick in 0.. {
                sleep(rates::TICK).await;
                self.ask_for_rates(tick).await;
            }
        };
        tokio::join!(take_answers, ask_for_rates);
    }

    /// `None` if the core has stopped.
    async fn with_core<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Coordinator) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, result) = oneshot::channel();
        self.inbox.push(Event::Call(Box::new(|core| drop(reply.send(work(core))))));
        result.await.ok()
    }

    async fn ask_for_rates(&self, tick: u64) -> Option<()> {
        let unix_ms = self.with_core(|core| core.store_unix_ms()).await??;
        if lock(&self.sums).set_time(unix_ms) {
            let (members, names) = self.with_core(|core| (core.members(), core.operation_names())).await?;
            lock(&self.sums).set_fleet(members?, names);
        }
        let owing = lock(&self.sums).owing(tick);
        self.with_core(move |core| {
            let store_unix_ms = core.store_unix_ms().unwrap_or(unix_ms);
            for (host, after) in owing {
                core.ask_host(host, HostQuestion::Rates { store_unix_ms, after }.into());
            }
        })
        .await
    }

    /// `None` if this coordinator cannot answer now.
    pub(super) async fn answer(self: Arc<Self>, inquiry: Inquiry) -> Option<Bytes> {
        match inquiry {
            Inquiry::Search(search) => Some(tagged::encode(&self.search(search).await?).into()),
            Inquiry::Rates(question) => Some(lock(&self.sums).answer(&question).into()),
            Inquiry::Uncounted(clear) => Some(
                tagged::encode(&self.with_core(move |core| core.uncounted_services(clear.as_ref())).await??).into(),
            ),
        }
    }

    async fn search(&self, search: PoolSearch) -> Option<FleetMatches> {
        // A question that seems older than any search lasts shows only that the clocks disagree.
        let store_unix_ms = self.with_core(|core| core.store_unix_ms()).await?;
        let delay_ms = store_unix_ms.zip(search.asked_at_ms).map(|(now, asked)| now.saturating_sub(asked));
        let delay = delay_ms.map(Duration::from_millis).filter(|&delay| delay <= LONGEST_DELAY).unwrap_or_default();
        let (came_at, (sink, mut answers)) = (Instant::now(), mpsc::unbounded_channel());
        let deadline = came_at + Duration::from_millis(search.time_ms()).saturating_sub(delay) + ANSWER_TIME;
        {
            let mut searches = lock(&self.searches);
            searches.retain(|_, sink| !sink.is_closed());
            (searches.len() < MOST_SEARCHES).then(|| searches.insert(search.id, sink))?;
        }
        let (mut awaited, roster): (HashSet<_>, Vec<_>) =
            self.with_core(|core| core.roster()).await??.into_iter().unzip();
        let (limit, share) = (search.limit, MOST_ANSWERED_TRACES.div_ceil(roster.len().max(1)));
        let question = Arc::new(PoolSearch { limit: limit.min(share), ..search });
        let (mut all, mut rounds) = (FleetMatches { roster, ..FleetMatches::default() }, interval(ASK_AGAIN));
        while !awaited.is_empty() {
            tokio::select! {
                biased;
                Some((host, found)) = answers.recv() => if awaited.remove(&host) {
                    all.answered.push((host, found.reached_age_ms));
                    all.matches.least.extend(found.matches.least);
                    all.matches.has_more |= found.matches.has_more;
                },
                () = sleep_until(deadline) => break,
                _ = rounds.tick() => {
                    let (hosts, question) = (awaited.clone(), question.clone());
                    let ask = move |core: &mut Coordinator| {
                        let age = delay + came_at.elapsed();
                        hosts.into_iter().for_each(|host| core.ask_to_search(host, &question, age));
                    };
                    self.with_core(ask).await?;
                }
            }
        }
        all.matches.merge(Default::default(), limit);
        Some(all)
    }
}
