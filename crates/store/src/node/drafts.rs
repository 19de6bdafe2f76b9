//! Puts readers' questions about drafts to the coordinators. A store node dials no coordinator, so each one polls for them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::stream::{BoxStream, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

/// A poll is answered after this long, even with no question.
const LONGEST_POLL: Duration = Duration::from_secs(1);
/// A coordinator that has not polled for this long is no longer asked.
const GONE: Duration = Duration::from_secs(3);
/// An asker with this much patience waits even for a coordinator that is overdue, as all may be in a storm.
const PATIENT: Duration = Duration::from_secs(1);
/// A coordinator with this many questions waiting is not asked more.
const MOST_WAITING: usize = 256;

/// By each coordinator's process.
#[derive(Default)]
pub struct DraftLines(Mutex<HashMap<u64, Arc<Line>>>);

#[derive(Default)]
struct Line {
    state: Mutex<State>,
    wake: Notify,
}

#[derive(Default)]
struct State {
    polled_at: Option<Instant>,
    unsent: Vec<(u64, Bytes)>,
    askers: HashMap<u64, oneshot::Sender<Option<Bytes>>>,
    /// A reader has waited for it in vain, and it has answered nothing since. It is still asked, but only the patient wait.
    is_overdue: bool,
}

impl DraftLines {
    /// The questions for one coordinator, once there are some. Each comes with its number.
    pub async fn poll(&self, client: u64) -> Vec<(u64, Bytes)> {
        let line = {
            let mut lines = self.live();
            let line = lines.entry(client).or_default();
            line.state.lock().polled_at = Some(Instant::now());
            line.clone()
        };
        timeout(LONGEST_POLL, line.wake.notified()).await.ok();
        std::mem::take(&mut line.state.lock().unsent)
    }

    /// `None` if the coordinator was too busy for the question.
    pub fn take_answer(&self, client: u64, number: u64, answer: Option<Bytes>) {
        if let Some(line) = self.0.lock().get(&client) {
            let mut state = line.state.lock();
            state.is_overdue = false;
            state.askers.remove(&number).map(|asker| asker.send(answer));
        }
    }

    /// See [`backtrail_api::Store::ask_coordinators`].
    pub fn ask(&self, question: &Bytes, patience: Duration) -> BoxStream<'static, Option<Bytes>> {
        let ask = |line: &Arc<Line>| {
            let (line, answer) = (line.clone(), line.send(question, patience >= PATIENT));
            async move {
                let answer = timeout(patience, answer?).await;
                line.state.lock().is_overdue |= answer.is_err();
                answer.ok()?.ok()?
            }
        };
        FuturesUnordered::from_iter(self.live().values().map(ask)).boxed()
    }

    fn live(&self) -> parking_lot::MutexGuard<'_, HashMap<u64, Arc<Line>>> {
        let mut lines = self.0.lock();
        lines.retain(|_, line| line.state.lock().polled_at.is_some_and(|at| at.elapsed() < GONE));
        lines
    }
}

impl Line {
    /// Returns the answer to wait for, if it is worth waiting.
    fn send(&self, question: &Bytes, is_patient: bool) -> Option<oneshot::Receiver<Option<Bytes>>> {
        let (mut state, number, (asker, answer)) = (self.state.lock(), rand::random(), oneshot::channel());
        state.askers.retain(|_, asker| !asker.is_closed());
        if state.unsent.len().max(state.askers.len()) >= MOST_WAITING {
            return None;
        }
        state.unsent.push((number, question.clone()));
        state.askers.insert(number, asker);
        self.wake.notify_one();
        (is_patient || !state.is_overdue).then_some(answer)
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_coordinator_is_waited_for_once_and_again_only_when_it_has_answered() {
    let (lines, question, patience) = (DraftLines::default(), Bytes::from_static(b"?"), Duration::from_millis(300));
    tokio::join!(lines.poll(1), lines.poll(2));
    let answer = async |client| {
        let questions = lines.poll(client).await;
        questions.into_iter().for_each(|(number, question)| lines.take_answer(client, number, Some(question)));
    };
    let ask_while_only_the_first_answers = async || {
        let began = Instant::now();
        let (mut answers, ()) = tokio::join!(lines.ask(&question, patience).collect::<Vec<_>>(), answer(1));
        answers.sort();
        (answers, began.elapsed())
    };
    let one_of_two = vec![None, Some(question.clone())];
    assert_eq!(ask_while_only_the_first_answers().await, (one_of_two.clone(), patience));
    assert_eq!(ask_while_only_the_first_answers().await, (one_of_two.clone(), Duration::ZERO));
    answer(2).await;
    assert_eq!(ask_while_only_the_first_answers().await, (one_of_two, patience));
    tokio::time::sleep(GONE).await;
    assert_eq!(lines.ask(&question, patience).count().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_patient_asker_gets_the_answer_of_an_overdue_coordinator() {
    let (lines, question) = (DraftLines::default(), Bytes::from_static(b"?"));
    lines.poll(1).await;
    assert_eq!(lines.ask(&question, PATIENT / 2).next().await, Some(None));
    let mut answers = lines.ask(&question, PATIENT);
    lines.poll(1).await.into_iter().for_each(|(number, question)| lines.take_answer(1, number, Some(question)));
    assert_eq!(answers.next().await, Some(Some(question)));
}
