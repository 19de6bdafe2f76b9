//! The term index lets a search skip segments, and never changes its answer.

use std::fs;
use std::sync::LazyLock;

use backtrail_api::Config;
use backtrail_model::{GapReason, Seal, SpanGroup, TraceId};
use opentelemetry_proto::tonic::trace::v1::Span;

use crate::memory::{DISK_BYTES, SHARDS};
use crate::search::{all_pages, files, ids, numbered, put_twice, tagged};
use crate::sifting::measure;
use crate::support::*;

pub const HOUR_US: u64 = 3_600_000_000;

/// Trace IDs of one shard.
pub fn traces() -> impl Iterator<Item = u64> {
    (1..).filter(|&trace| TraceId::from(u128::from(trace)).shard(SHARDS) == 0)
}

pub fn fill_segment(node: &Node, trace: u64) -> u64 {
    static BULK: LazyLock<SpanGroup> = LazyLock::new(|| numbered(660_000));
    put_twice(node, tagged(trace, 10_000), &BULK)
}

/// Lets the delay pass, and waits for a run for each of so many segments. Shards this small are not merged.
pub async fn index(node: &Node, segments: usize) {
    node.store.state().elapsed_us = HOUR_US;
    until(async || files(node, "run").len() == segments).await;
    // The last run is in use once the indexer has looked for more work.
    let read = node.store.state().replicas_listed;
    until(async || node.store.state().replicas_listed > read + 4 * SHARDS as usize).await;
}

/// The traces found, and the segments that were scanned. A scan makes a missing segment again, which gives it away.
async fn scanned(node: &Node, query: &str, away: &[usize]) -> (Vec<u64>, usize) {
    let all = files(node, "segment");
    let saved: Vec<_> = away.iter().map(|&place| (&all[place], fs::read(&all[place]).unwrap())).collect();
    saved.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    let found = all_pages(node, query).await;
    let remade = saved.iter().filter(|(path, _)| path.exists()).count();
    saved.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    (found, remade)
}

#[tokio::test]
async fn a_search_scans_only_the_segments_that_hold_its_terms() {
    let (mut node, traces) = (Node::start().await, traces().take(5).collect::<Vec<_>>());
    let mut rare = Seal { gaps: vec![gap("gone", GapReason::Crashed, 0)], ..tagged(traces[4], 1) };
    rare.headline.duration_ns = 9_000_000_000;
    node.put(&[rare]);
    let positions: Vec<u64> = traces[..4].iter().map(|&trace| fill_segment(&node, trace)).collect();
    let wanted = format!("attribute=id={}-77", traces[0]);
    until(async || files(&node, "segment").len() == 4).await;
    assert_eq!(scanned(&node, &wanted, &[1, 2]).await, (vec![traces[0]], 2));
    assert!(files(&node, "run").is_empty(), "new segments are left for later");

    index(&node, 4).await;
    node = node.restart(Config::default()).await;
    assert_eq!(all_pages(&node, "").await.len(), 5);
    assert_eq!(scanned(&node, &wanted, &[1, 2]).await, (vec![traces[0]], 0));
    for query in ["host=gone", "verdict=partial", "min_duration=9s", "service=gateway&min_duration=1s&class=error"] {
        assert_eq!(scanned(&node, query, &[1, 2]).await, (vec![traces[4]], 0), "{query}");
    }
    assert_eq!(node.ok(&format!("/api/v1/kinds?{wanted}")).await["total"], 1);

    let damaged = files(&node, "run");
    for path in &damaged {
        fs::write(path, vec![0; fs::metadata(path).unwrap().len() as usize]).unwrap();
    }
    assert_eq!(all_pages(&node, &wanted).await, [traces[0]]);
    until(async || damaged.iter().all(|path| !path.exists())).await;
    index(&node, 4).await;
    assert_eq!(scanned(&node, &wanted, &[1, 2]).await, (vec![traces[0]], 0));

    node.store.expire_through(positions[1]);
    until(async || files(&node, "run").len() == 2).await;
}

#[tokio::test]
async fn a_revision_is_indexed_under_the_terms_of_its_chunks_and_earlier_revisions() {
    let (node, traces) = (Node::start().await, traces().take(4).collect::<Vec<_>>());
    let part = |value: &str| group("h", "s", [Span { attributes: vec![text("part", value)], ..span(1, 0, value) }]);
    let first = Seal { gaps: vec![gap("slowpoke", GapReason::Running, 0)], ..seal(traces[0], 0, vec![part("seal")]) };
    let chunk = node.put_chunked(first, [part("chunk")])[0];
    fill_segment(&node, traces[1]);
    node.put(&[seal(traces[0], 1, vec![part("late")])]);
    traces[2..].iter().for_each(|&trace| _ = fill_segment(&node, trace));
    node.put(&[seal(traces[3], 2, Vec::new())]);
    let check = async |node: &Node| {
        let all_parts = "attribute=part=chunk&attribute=part=seal&attribute=part=late";
        assert_eq!(all_pages(node, all_parts).await, [traces[0]]);
        for (query, count) in [(all_parts, 1), ("service=s", 1), ("host=slowpoke", 0), ("verdict=partial", 0)] {
            assert_eq!(node.ok(&format!("/api/v1/kinds?{query}")).await["total"], count, "{query}");
        }
    };

    // The two segments that need a lost pack stay unindexed, and do not hold up the third.
    node.store.state().lost.insert(chunk);
    index(&node, 1).await;
    node.store.state().lost.clear();
    check(&node).await;

    let node = node.restart(Config::default()).await;
    index(&node, 3).await;
    check(&node).await;
}

#[tokio::test]
async fn a_follower_copies_the_leaders_terms_and_reads_the_spans_only_if_it_gets_none() {
    let (leader, follower, traces) = (Node::start().await, Node::start().await, traces().take(4).collect::<Vec<_>>());
    follower.store.state().is_follower = true;
    for node in [&leader, &follower] {
        traces.iter().for_each(|&trace| _ = fill_segment(node, trace));
    }
    // A search waits for the index to cover every commit.
    assert_eq!(all_pages(&follower, "").await.len(), traces.len());
    let (segments, own) = (files(&follower, "segment").len(), follower.store.state().api.clone());
    let check = async |follower: &Node| {
        let wanted = format!("attribute=id={}-77", traces[0]);
        assert_eq!(scanned(follower, &wanted, &[1, 2]).await, (vec![traces[0]], 0));
    };

    // Questions to the shard now reach the leader, whose index is not due yet.
    follower.store.state().api = leader.store.state().api.clone();
    follower.store.state().elapsed_us = HOUR_US;
    let read = follower.store.state().bytes_read;
    let asked = follower.store.state().replicas_listed;
    until(async || follower.store.state().replicas_listed > asked + 8 * SHARDS as usize).await;
    index(&leader, segments).await;
    index(&follower, segments).await;
    assert_eq!(follower.store.state().bytes_read, read);
    follower.store.state().api = own;
    check(&follower).await;

    files(&follower, "run").iter().for_each(|path| fs::remove_file(path).unwrap());
    let follower = follower.restart(Config::default()).await;
    index(&follower, segments).await;
    check(&follower).await;
}

#[tokio::test]
async fn the_term_index_waits_for_room_on_the_disk() {
    let (node, trace) = (Node::start().await, traces().next().unwrap());
    node.store.state().disk_used = DISK_BYTES / 100 * 90;
    fill_segment(&node, trace);
    assert_eq!(all_pages(&node, "").await, [trace]);
    // Measuring needs no room, and reads the segment once.
    measure(&node).await;
    node.store.state().elapsed_us = HOUR_US;
    let (read, listed) = {
        let state = node.store.state();
        (state.bytes_read, state.replicas_listed)
    };
    until(async || node.store.state().replicas_listed > listed + 8 * SHARDS as usize).await;
    assert_eq!((files(&node, "run").len(), node.store.state().bytes_read), (0, read));
    node.store.state().disk_used = 0;
    index(&node, 1).await;
}

#[tokio::test]
async fn a_segment_lists_a_bounded_part_of_what_it_inherits_and_is_still_searched_for_the_rest() {
    let (node, traces) = (Node::start().await, traces().take(3).collect::<Vec<_>>());
    let mut large = tagged(traces[0], 1);
    large.spans = large.spans.to_otlp().into_iter().chain([numbered(1_400_000)]).collect();
    node.put(&[large]);
    node.put(&[seal(traces[0], 1, Vec::new())]);
    node.put(&[seal(traces[0], 2, Vec::new())]);
    fill_segment(&node, traces[1]);
    index(&node, 3).await;
    let mut sizes: Vec<u64> = files(&node, "run").iter().map(|path| fs::metadata(path).unwrap().len()).collect();
    sizes.sort_unstable();
    assert!(sizes[0] < 4096, "the second revision's segment lists the first one's terms: {sizes:?}");
    assert_eq!(all_pages(&node, "attribute=n=1399999").await, [traces[0]]);
}

#[tokio::test]
async fn a_later_page_does_not_scan_newer_segments_for_the_sake_of_a_clock_that_is_behind() {
    let (node, traces) = (Node::start().await, traces().take(603).collect::<Vec<_>>());
    node.put(&traces[..600].iter().map(|&trace| tagged(trace, 1)).collect::<Vec<_>>());
    fill_segment(&node, traces[600]);
    let mut behind = tagged(traces[602], 1);
    behind.headline.start_unix_ns -= HOUR_US * 1000;
    behind.triggers[0].unix_us -= HOUR_US;
    node.put(&[behind]);
    fill_segment(&node, traces[601]);
    assert_eq!(
        all_pages(&node, "limit=250").await,
        traces[..602].iter().rev().chain(&traces[602..]).copied().collect::<Vec<_>>()
    );

    let first = node.ok("/api/v1/traces?limit=3").await;
    let newer = files(&node, "segment").remove(1);
    fs::remove_file(&newer).unwrap();
    let second = node.ok(&format!("/api/v1/traces?limit=1&page={}", first["next"].as_str().unwrap())).await;
    assert_eq!((ids(&second), newer.exists()), (vec![traces[598]], false));
}

#[tokio::test]
async fn a_quiet_shards_search_rows_leave_memory_within_half_an_hour() {
    let node = Node::start().await;
    for (minute, trace) in (0..=30).zip(traces()) {
        node.store.state().elapsed_us = minute * HOUR_US / 60;
        node.store.state().commits_at_us = Some(minute * HOUR_US / 60);
        node.put(&[tagged(trace, 1)]);
    }
    // A search brings the index up to date.
    assert_eq!(all_pages(&node, "").await.len(), 31);
    assert!(!files(&node, "segment").is_empty(), "a quiet shard's search rows pile up in memory");
}
