//! A store node's memory. It is a program of its own, since it measures its whole process.

use std::net::TcpListener;
use std::sync::Arc;

use backtrail_model::{Attempt, Class, Headline, Seal, Source, SpanGroup, Ticket};
use backtrail_node::{Node, NodeConfig, Role};
use backtrail_store_client::StoreClient;
use backtrail_wire::store::{SealResult, StoreReply, StoreRequest};
use clap::Parser;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRACES: u64 = 64;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    config: backtrail_store::Config,
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// Its one span fills a block.
fn seal(number: u64) -> StoreRequest {
    let field = |number: u8, bytes: &[u8]| postcard::to_stdvec(&(number << 3 | 2, bytes)).unwrap();
    let mut random = StdRng::seed_from_u64(number);
    let name: String = (0..20_000).map(|_| format!("{:016x}", random.next_u64())).collect();
    let bytes = field(2, &[field(2, &number.to_be_bytes()), field(5, name.as_bytes())].concat()).into();
    let seal = Seal {
        trace: u128::from(number).into(),
        attempt: Attempt { sealer: 1, ticket: Ticket(number) },
        base: 0,
        class: Class::Error,
        chunks: 0,
        spans: vec![SpanGroup { source: Arc::new(Source::default()), count: 1, bytes }].into(),
        gaps: Vec::new(),
        triggers: Vec::new(),
        as_of_unix_us: 0,
        watched_until_unix_us: 0,
        trigger_count: Default::default(),
        headline: Headline { spans: 1, ..Default::default() },
        stored_by: None,
        round: None,
        filing: Default::default(),
        is_correction: false,
        skeleton: Vec::new(),
    };
    StoreRequest::Seal(seal.into())
}

/// The replies to a new coordinator that sends all of these at once.
async fn ask(stores: &[String], requests: impl Iterator<Item = StoreRequest>) -> Vec<StoreReply> {
    let (client, mut batches) =
        StoreClient::start(stores, &Node::new(&NodeConfig::default(), Role::Coordinator).unwrap());
    let (requests, mut replies) = (Vec::from_iter(requests), Vec::new());
    let count = requests.len();
    requests.into_iter().for_each(|request| client.send(request));
    while replies.len() < count {
        replies.extend(batches.recv().await.unwrap());
    }
    replies
}

/// The blocks that they ask for come to 800 MB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinators_that_want_thousands_of_stored_traces_at_once_take_little_memory() {
    let dir = tempfile::tempdir().unwrap();
    let stores = [TcpListener::bind("127.0.74.31:0").unwrap().local_addr().unwrap().to_string()];
    let (data, run) = (dir.path().join("data"), dir.path().to_str().unwrap());
    backtrail_store::bootstrap(&data, &stores[0], &stores, 1).unwrap();
    let data = data.to_str().unwrap();
    let flags = ["store", "--listen", &stores[0], "--http", "127.0.0.1:0", "--data-dir", data, "--run-dir", run];
    tokio::spawn(backtrail_store::run(Flags::parse_from(flags).config, <_>::default()));
    for reply in ask(&stores, (1..=TRACES).map(seal)).await {
        assert!(matches!(reply, StoreReply::Seal { result: SealResult::Committed, .. }), "{reply:?}");
    }

    let before = peak_mib();
    let prior = |number| StoreRequest::Prior { trace: u128::from(1 + number % TRACES).into(), ticket: Ticket(number) };
    for reply in join_all((0..20).map(|_| ask(&stores, (0..4 * TRACES).map(prior)))).await.into_iter().flatten() {
        assert!(matches!(reply, StoreReply::Prior { prior: Some(_), .. }), "{reply:?}");
    }
    let growth = peak_mib() - before;
    println!("it grew by {growth} MiB");
    assert!(growth < 350);
}
