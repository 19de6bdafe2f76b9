//! Keeping several appends to a follower under way, so that its network and its disk work at the same time.

use std::task::Poll;

use futures::stream::{FuturesOrdered, poll_fn};
use futures::{Stream, StreamExt};

/// Further entries wait, and leave together.
const MOST_UNDER_WAY: usize = 8;

/// Sends the requests, and gives the answers in their order. `send` is told whether an earlier one is still under way.
///
/// An empty request only tells of a commit, as any later one does too. It waits until nothing is under way, and is
/// dropped if another comes first.
pub fn pipeline<R, F: Future>(
    requests: impl Stream<Item = R> + Unpin,
    is_empty: impl Fn(&R) -> bool,
    send: impl Fn(R, bool) -> F,
) -> impl Stream<Item = F::Output> {
    let (mut requests, mut under_way, mut held) = (requests.fuse(), FuturesOrdered::new(), None);
    poll_fn(move |context| {
        while under_way.len() < MOST_UNDER_WAY
            && let Poll::Ready(Some(request)) = requests.poll_next_unpin(context)
        {
            held = Some(request);
            if let Some(request) = held.take_if(|request| !is_empty(request)) {
                under_way.push_back(send(request, !under_way.is_empty()));
            }
        }
        if let Some(request) = held.take_if(|_| under_way.is_empty()) {
            under_way.push_back(send(request, false));
        }
        match under_way.poll_next_unpin(context) {
            Poll::Ready(None) if !requests.is_done() => Poll::Pending,
            answer => answer,
        }
    })
}

#[tokio::test]
async fn requests_overlap_up_to_the_limit_and_only_the_last_empty_one_is_sent() {
    let (started, requests) = (std::cell::Cell::new(0), (1..=10).flat_map(|request| [request, 0]));
    let send = |request, may_overtake| {
        started.set(started.get() + 1);
        async move { (request, may_overtake) }
    };
    let answers = pipeline(futures::stream::iter(requests), |request| *request == 0, send);
    let answers: Vec<_> = answers.map(|answer| (answer, started.get())).collect().await;
    assert_eq!(answers[..2], [((1, false), MOST_UNDER_WAY), ((2, true), MOST_UNDER_WAY + 1)]);
    assert_eq!((answers.len(), &answers[9..]), (11, &[((10, true), 10), ((0, false), 11)][..]));
}
