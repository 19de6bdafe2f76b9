//! Answers the store nodes' questions about a coordinator's drafts.
//!
//! The threads that collect only hand over pointers to their seals. One worker packs those for reads and another searches
//! them, each on at most half a core. Questions that find a worker's queue full are turned away at once.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backtrail_model::{Seal, TraceId};
use backtrail_node::blocking;
use backtrail_pack::Packer;
use backtrail_query::drafts::{DraftQuestion, DraftSearch, Drafts, pack_draft};
use backtrail_wire::inquiry::Inquiry;
use backtrail_wire::tagged;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{PATIENCE, Shared, StoreClient};
use crate::protocol::Request;
use crate::rpc::Message;
use crate::view::Peer;

const MOST_READS: usize = 256;
const MOST_SEARCHES: usize = 16;
/// The searches of one batch share this time.
const SEARCH_TIME: Duration = Duration::from_millis(120);
/// Listing a draft costs a collecting thread about a twentieth of this.
const REST_PER_DRAFT: Duration = Duration::from_micros(2);

/// Gives the drafts of these traces, or with `None` all of them.
pub type DraftSource = Arc<dyn Fn(Option<Vec<TraceId>>) -> BoxFuture<'static, Vec<Arc<Seal>>> + Send + Sync>;

/// Answers an inquiry, unless the coordinator cannot now.
pub type Inquirer = Arc<dyn Fn(Inquiry) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

/// Where an answer goes.
struct Asker {
    peer: Arc<Peer>,
    client: u64,
    number: u64,
}

impl StoreClient {
    pub fn serve_drafts(&self, source: DraftSource, inquirer: Inquirer) {
        let (shared, client) = (&self.shared, rand::random());
        let ((to_reader, reads), (to_searcher, searches)) = (mpsc::channel(MOST_READS), mpsc::channel(MOST_SEARCHES));
        shared.spawn(shared.clone().read_drafts(reads, source.clone()));
        shared.spawn(shared.clone().search_drafts(searches, source));
        shared.spawn(shared.clone().with_each_node(move |shared, peer| {
            let (to_reader, to_searcher, inquirer) = (to_reader.clone(), to_searcher.clone(), inquirer.clone());
            async move {
                let poll = Message::new(&Request::AwaitDraftQuestions { client }, []);
                while let Ok((numbers, questions)) = peer.questions.call::<Vec<u64>>(poll.clone(), PATIENCE).await {
                    for (number, question) in numbers.into_iter().zip(questions) {
                        let asker = || Asker { peer: peer.clone(), client, number };
                        let is_taken = match tagged::decode(&question) {
                            Ok(DraftQuestion::Read(trace)) => to_reader.try_send((asker(), trace)).is_ok(),
                            Ok(DraftQuestion::Search(search) | DraftQuestion::Query(search)) => {
                                to_searcher.try_send((asker(), search)).is_ok()
                            }
                            Ok(DraftQuestion::Inquiry(inquiry)) => {
                                let (own, asker, answer) = (shared.clone(), asker(), inquirer(*inquiry));
                                shared.spawn(async move { own.answer_with(asker, answer.await) });
                                true
                            }
                            Err(_) => false,
                        };
                        if !is_taken {
                            shared.answer_with(asker(), None);
                        }
                    }
                }
            }
        }));
    }
}

impl Shared {
    async fn read_drafts(self: Arc<Self>, mut queue: mpsc::Receiver<(Asker, TraceId)>, source: DraftSource) {
        let (mut batch, mut packer) = (Vec::new(), Box::<Packer>::default());
        while queue.recv_many(&mut batch, MOST_READS).await > 0 {
            let seals = source(Some(batch.iter().map(|&(_, trace)| trace).collect())).await;
            let (shared, reads, work);
            (shared, reads, packer.version) = (self.clone(), std::mem::take(&mut batch), self.view.cluster_version());
            (packer, work) = blocking(move || {
                let began = Instant::now();
                for (asker, trace) in reads {
                    let seal = seals.iter().find(|seal| seal.trace == trace);
                    shared.answer_with(asker, Some(pack_draft(seal.map(Arc::as_ref), &mut packer)));
                }
                (packer, began.elapsed())
            })
            .await;
            sleep(work).await;
        }
    }

    async fn search_drafts(self: Arc<Self>, mut queue: mpsc::Receiver<(Asker, Box<DraftSearch>)>, source: DraftSource) {
        let mut batch = Vec::new();
        while let count @ 1.. = queue.recv_many(&mut batch, MOST_SEARCHES).await {
            let (seals, shared, searches) = (source(None).await, self.clone(), std::mem::take(&mut batch));
            let (began, rest) = (Instant::now(), REST_PER_DRAFT * seals.len() as u32);
            blocking(move || {
                let drafts = Drafts::new(seals);
                for (asker, search) in searches {
                    let deadline = Instant::now() + SEARCH_TIME / count as u32;
                    shared.answer_with(asker, Some(drafts.search(&search, deadline)));
                }
            })
            .await;
            sleep(began.elapsed().max(rest)).await;
        }
    }

    /// No reader waits as long as this does, so a node that reads slowly cannot make answers pile up.
    fn answer_with(&self, Asker { peer, client, number }: Asker, answer: Option<Bytes>) {
        let message = Message::new(&Request::DraftAnswer { client, number }, answer);
        self.spawn(async move { drop(peer.questions.call::<()>(message, Duration::from_secs(1)).await) });
    }
}
