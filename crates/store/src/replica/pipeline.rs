//! Keeping several appends to a follower under way, so that its network and its disk work at the same time.

use std::task::Poll;

use futures::stream::{FuturesOrdered, poll_fn};
use futures::{Stream, StreamExt};

/// Further entries wait, and leave together. A stream begins with one and gains one with each answer, so that little is
/// sent to a follower that takes nothing.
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
    let mut window = 1;
    poll_fn(move |context| {
        while under_way.len() < window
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
            Poll::Pending => Poll::Pending,
            answer => {
                window = MOST_UNDER_WAY.min(window + 1);
                answer
            }
        }
    })
}

#[tokio::test]
async fn requests_overlap_up_to_the_limit_and_only_the_last_empty_one_is_sent() {
    let (started, requests) = (std::cell::Cell::new(0), (1..=20).flat_map(|request| [request, 0]));
    let send = |request, may_overtake| {
        started.set(started.get() + 1);
        async move { (request, may_overtake) }
    };
    let answers = pipeline(futures::stream::iter(requests), |request| *request == 0, send);
    let answers: Vec<_> = answers.map(|answer| (answer, started.get())).collect().await;
    assert_eq!(answers[..3], [((1, false), 1), ((2, false), 3), ((3, true), 5)]);
    assert_eq!(answers[10], ((11, true), 10 + MOST_UNDER_WAY));
    assert_eq!(answers[19..], [((20, true), 20), ((0, false), 21)]);
}
