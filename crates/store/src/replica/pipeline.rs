//! Keeping several appends to a follower under way, so that its network and its disk work at the same time.

use std::task::Poll;
use std::time::Duration;

use futures::stream::{FuturesOrdered, poll_fn};
use futures::{FutureExt, Stream, StreamExt};
use tokio::time::sleep;

/// Further entries wait, and leave together. A stream begins with one and gains one with each answer, so that little is
/// sent to a follower that takes nothing.
const MOST_UNDER_WAY: usize = 8;
/// A little longer than the time between a storm's packs, so that in a storm each append tells of the last one's commit.
const NOTICE_DELAY: Duration = Duration::from_millis(150);

/// Sends the requests, and gives the answers in their order. `send` is told whether an earlier one is still under way.
///
/// An empty request only tells of a commit, as any later one does too. It waits until nothing is under way, and then for
/// [`NOTICE_DELAY`] unless it begins or ends the stream. It is dropped if another comes first.
pub fn pipeline<R, F: Future>(
    requests: impl Stream<Item = R> + Unpin,
    is_empty: impl Fn(&R) -> bool,
    send: impl Fn(R, bool) -> F,
) -> impl Stream<Item = F::Output> {
    let (mut requests, mut under_way, mut held) = (requests.fuse(), FuturesOrdered::new(), None);
    let (mut window, mut delay) = (1, None);
    poll_fn(move |context| {
        while under_way.len() < window
            && let Poll::Ready(Some(request)) = requests.poll_next_unpin(context)
        {
            held = Some(request);
            if let Some(request) = held.take_if(|request| !is_empty(request)) {
                delay = None;
                under_way.push_back(send(request, !under_way.is_empty()));
            }
        }
        let mut has_waited =
            || delay.get_or_insert_with(|| Box::pin(sleep(NOTICE_DELAY))).poll_unpin(context).is_ready();
        let is_urgent = window == 1 || requests.is_done();
        if let Some(request) = held.take_if(|_| under_way.is_empty() && (is_urgent || has_waited())) {
            delay = None;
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

#[tokio::test(start_paused = true)]
async fn an_empty_request_waits_a_while_for_one_that_makes_it_needless() {
    let after = async |(request, wait): (u32, Duration)| sleep(wait).map(|()| request).await;
    let (now, soon, later) = (Duration::ZERO, NOTICE_DELAY / 2, NOTICE_DELAY * 2);
    let script = [(0, now), (1, soon), (0, soon), (2, soon), (0, soon), (3, later)];
    let requests = Box::pin(futures::stream::iter(script).then(after));
    let sent: Vec<_> = pipeline(requests, |request| *request == 0, async |request, _| request).collect().await;
    assert_eq!(sent, [0, 1, 2, 0, 3]);
}
