//! The open-loop client of one chain.

use std::time::{Duration, Instant};

use axum::http::Uri;
use rand::prelude::*;

use crate::cluster::{self, Chain, Usage};
use crate::{ON, runtime, service};

/// Lets the agents finish with a traced second, so that their work does not slow an untraced one.
const PAUSE: Duration = Duration::from_millis(300);
/// More than fit in a ring or a pool, so that the measured seconds touch no page for the first time.
const FILLING_REQUESTS: usize = 32_000;

#[derive(Clone, Copy)]
pub struct Traffic {
    pub per_second: f64,
    pub work_steps: f64,
    pub failing: f64,
}

#[derive(Default)]
pub struct Second {
    /// From the time at which each request was due.
    pub latencies_ns: Vec<u32>,
    pub failed: u64,
    pub usage: Usage,
}

/// The same second of traffic, on each side.
pub type Round = [Second; 3];

struct Planned {
    due: Duration,
    path: String,
    status: u16,
}

fn plan(traffic: Traffic, random: &mut impl Rng) -> Vec<Planned> {
    let (mut planned, mut due) = (Vec::new(), 0.0);
    while due < 1.0 {
        let [gap, a, b, c] = [(); 4].map(|()| -(1.0 - random.random::<f64>()).ln());
        let [a, b, c] = [a, b, c].map(|share| (share * traffic.work_steps) as u64);
        let status = if random.random_bool(traffic.failing) { 500 } else { 200 };
        planned.push(Planned {
            due: Duration::from_secs_f64(due),
            path: format!("/work/{a}/{b}/{c}/{status}"),
            status,
        });
        due += gap / traffic.per_second;
    }
    planned
}

pub fn drive(chain: &Chain, traffic: Traffic, rounds: usize) -> Vec<Round> {
    cluster::pin_this_thread(chain.client_core);
    let (runtime, client, random) = (runtime(), service::client(), &mut rand::rng());
    let uri = |side: usize, path: &str| format!("http://{}{path}", chain.addresses[side]).parse::<Uri>().unwrap();
    let send = async |side: usize, planned: &[Planned]| {
        let (usage, start, mut replies) = (chain.usage(), Instant::now(), Vec::with_capacity(planned.len()));
        for &Planned { due, ref path, status } in planned {
            let response = client.get(uri(side, path));
            // Timers are too coarse, so the client spins on its own core.
            while start.elapsed() < due {
                tokio::task::yield_now().await;
            }
            replies.push(tokio::spawn(async move {
                assert_eq!(response.await.unwrap().status(), status);
                (start.elapsed() - due).as_nanos().min(u32::MAX.into()) as u32
            }));
        }
        let latencies_ns = futures::future::try_join_all(replies).await.unwrap();
        tokio::time::sleep(PAUSE).await;
        let failed = planned.iter().filter(|planned| planned.status == 500).count() as u64;
        Second { latencies_ns, failed, usage: chain.usage().since(usage) }
    };
    runtime.block_on(async {
        for _ in 0..FILLING_REQUESTS / 4 {
            let requests = [(); 4].map(|()| client.get(uri(ON, "/work/0/0/0/200")));
            futures::future::try_join_all(requests).await.unwrap();
        }
        let warm_up = plan(Traffic { failing: 0.0, ..traffic }, random);
        for side in 0..3 {
            send(side, &warm_up).await;
        }
        let mut done = Vec::new();
        for _ in 0..rounds {
            let (planned, mut round, mut sides) = (plan(traffic, random), Round::default(), [0, 1, 2]);
            sides.shuffle(random);
            for side in sides {
                round[side] = send(side, &planned).await;
            }
            done.push(round);
        }
        done
    })
}
