//! Filters that no term narrows: shards sift their candidates and skip by extremes, and neither changes an answer.

use backtrail_api::Config;
use backtrail_model::{Seal, SpanGroup};
use opentelemetry_proto::tonic::common::v1::any_value::Value::{DoubleValue, IntValue, StringValue};
use opentelemetry_proto::tonic::trace::v1::Span;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::rulings::{decree, filed, lift, lost};
use crate::search::{all_pages, files, ids};
use crate::support::*;
use crate::term_index::{HOUR_US, fill_segment, index, traces};

/// Whether a trace matches, given the `rows` of its spans.
type Model<'a> = &'a dyn Fn(&[i64]) -> bool;

/// A span whose `rows` is the number: as an integer, as a double or as text.
fn with_rows(id: u64, rows: i64) -> SpanGroup {
    let value = [IntValue(rows), DoubleValue(rows as f64), StringValue(rows.to_string())];
    let attributes = vec![pair("rows", value[rows.rem_euclid(3) as usize].clone())];
    group("h", "s", [Span { attributes, ..span(id, id - 1, "query") }])
}

/// Later traces have greater numbers.
fn timed(trace: u64, base: u32, groups: Vec<SpanGroup>) -> Seal {
    let mut seal = seal(trace, base, groups);
    (seal.headline.start_unix_ns, seal.headline.duration_ns) = (START_NS + trace * 1000, trace);
    seal
}

/// The bytes of packs that a search with no match reads.
async fn bytes_read(node: &Node, query: &str) -> usize {
    let before = node.store.state().bytes_read;
    assert!(all_pages(node, query).await.is_empty(), "{query}");
    assert_eq!(node.ok(&format!("/api/v1/kinds?{query}")).await["total"], 0, "{query}");
    node.store.state().bytes_read - before
}

const UNMET: [&str; 5] =
    ["attribute=rows>999", "attribute=rows<-999", "attribute=other^=a", "q={.rows>999||duration>1s}", "q={.other!=1}"];

/// Waits until the indexer has looked for work.
async fn rounds(node: &Node) {
    let listed = node.store.state().replicas_listed;
    until(async || node.store.state().replicas_listed > listed + 24).await;
}

/// Lets a minute pass, after which the node is calm and no segment is due for the term index.
pub async fn measure(node: &Node) {
    rounds(node).await;
    node.store.state().elapsed_us += HOUR_US / 60;
    until(async || bytes_read(node, UNMET[0]).await == 0).await;
}

#[tokio::test]
async fn random_filters_find_what_a_model_finds_whether_rows_are_sifted_measured_or_indexed() {
    let (node, mut random) = (Node::start().await, StdRng::seed_from_u64(1));
    // Each span of a trace is the parent of the next, and is in an entry of its own.
    let mut rows = |trace: u64| Vec::from_iter((0..1 + trace % 7 / 5 * 2).map(|_| random.random_range(-999..=999)));
    let mut stored: Vec<(u64, Vec<i64>)> = (1..=1500).map(|trace| (trace, rows(trace))).collect();
    stored.shuffle(&mut random);
    let (lone, compound): (Vec<_>, Vec<_>) = stored.iter().partition(|(_, rows)| rows.len() == 1);
    for (trace, rows) in &compound {
        node.put_chunked(timed(*trace, 0, vec![with_rows(2, rows[1])]), [with_rows(1, rows[0])]);
    }
    let filler = traces().find(|&trace| trace > 1500).unwrap();
    fill_segment(&node, filler);
    for some in lone.chunks(70) {
        node.put(&Vec::from_iter(some.iter().map(|(trace, rows)| timed(*trace, 0, vec![with_rows(1, rows[0])]))));
    }
    node.put(&Vec::from_iter(compound.iter().map(|(trace, rows)| timed(*trace, 1, vec![with_rows(3, rows[2])]))));
    stored.sort_unstable_by(|one, other| other.cmp(one));

    let mut check = async |node: &Node| {
        for _ in 0..4 {
            let (n, is_number) = (1000 - (1 << random.random_range(0..7)), |rows: i64| rows.rem_euclid(3) < 2);
            let cases: [(String, Model<'_>); 5] = [
                (format!("attribute=rows>={n}"), &|all| all.iter().any(|&rows| rows >= n)),
                (format!("attribute=rows<-{n}"), &|all| all.iter().any(|&rows| rows < -n)),
                (format!("attribute=rows>{n}&attribute=rows^=-"), &|all| {
                    all.iter().any(|&rows| rows > n) && all.iter().any(|&rows| rows < 0)
                }),
                (format!("q={{.rows>{n}}}"), &|all| all.iter().any(|&rows| is_number(rows) && rows > n)),
                (format!("q={{.rows<0}}>{{.rows>{n}}}"), &|all| {
                    all.windows(2).any(|two| two.iter().all(|&rows| is_number(rows)) && two[0] < 0 && two[1] > n)
                }),
            ];
            for (query, matches) in cases {
                let expected = Vec::from_iter(stored.iter().filter(|(_, rows)| matches(rows)).map(|it| it.0));
                let (limit, sort) = (random.random_range(10..40), ["time", "duration"][random.random_range(0..2)]);
                assert_eq!(all_pages(node, &format!("{query}&limit={limit}&sort={sort}")).await, expected, "{query}");
                let counted = node.ok(&format!("/api/v1/kinds?{query}")).await;
                let [total, unread] = ["total", "unread"].map(|field| counted[field].as_u64().unwrap() as usize);
                assert!((total..=total + unread).contains(&expected.len()), "{query}: {counted}");
            }
        }
    };
    check(&node).await;
    measure(&node).await;
    check(&node).await;
    index(&node, 1).await;
    check(&node).await;
}

#[tokio::test]
async fn a_search_reads_no_trace_whose_extremes_rule_it_out() {
    let (node, traces) = (Node::start().await, traces().take(4).collect::<Vec<_>>());
    node.put(&[timed(traces[0], 0, vec![with_rows(1, 999), with_rows(2, -999)])]);
    fill_segment(&node, traces[1]);
    assert!(bytes_read(&node, UNMET[0]).await > 0);
    measure(&node).await;
    assert!(files(&node, "run").is_empty());
    for query in UNMET {
        assert_eq!(bytes_read(&node, query).await, 0, "{query}");
    }

    // A node that has just started measures nothing, so only the term index can rule the segment out.
    index(&node, 1).await;
    let node = node.restart(Config::default()).await;
    for query in UNMET {
        assert_eq!(bytes_read(&node, query).await, 0, "{query}");
    }
    assert_eq!(all_pages(&node, "attribute=rows>=999&attribute=rows<=-999").await, [traces[0]]);

    // What follows the measured rows is searched before it is measured.
    node.put(&[timed(traces[2], 0, vec![with_rows(1, 0)])]);
    measure(&node).await;
    node.put(&[timed(traces[2], 1, vec![with_rows(2, 1000)]), timed(traces[3], 0, vec![with_rows(1, 1001)])]);
    assert_eq!(all_pages(&node, UNMET[0]).await, [traces[3], traces[2]]);
}

#[tokio::test]
async fn a_node_measures_nothing_in_a_storm() {
    let (node, traces) = (Node::start().await, traces().take(2).collect::<Vec<_>>());
    node.put(&[timed(traces[0], 0, vec![with_rows(1, 0)])]);
    measure(&node).await;
    fill_segment(&node, traces[1]);
    assert_eq!(all_pages(&node, "").await.len(), 2);
    rounds(&node).await;
    node.put(&[timed(traces[0], 1, vec![with_rows(2, 0)])]);
    assert_eq!(all_pages(&node, "").await.len(), 2);
    let read = node.store.state().bytes_read;
    rounds(&node).await;
    assert_eq!(node.store.state().bytes_read, read);
}

#[tokio::test]
async fn a_query_of_the_verdict_is_sifted_as_rulings_have_left_it() {
    let (node, seal) = (Node::start().await, |trace| timed(trace, 0, vec![with_rows(1, 3)]));
    node.put(&[filed(seal(1), 1, &[]), filed(seal(2), 2, &["quiet"]), filed(seal(3), 3, &[])]);
    node.store.rule(&decree(1, [lost(1..=1, "gone"), lift(2, "quiet", &["quiet"], &[])]));
    for (verdict, expected) in [("complete", vec![1]), ("unverified", vec![3, 2])] {
        let query = format!("q={{.rows>2%26%26.backtrail.verdict!=\"{verdict}\"}}");
        assert_eq!(all_pages(&node, &query).await, expected, "{query}");
        assert_eq!(node.ok(&format!("/api/v1/kinds?{query}")).await["total"], expected.len(), "{query}");
    }
}

#[tokio::test]
async fn a_search_says_what_it_could_not_sift() {
    let (node, traces) = (Node::start().await, traces().take(4).collect::<Vec<_>>());
    let put = |&trace: &u64| {
        node.put(&[timed(trace, 0, vec![with_rows(1, (trace == traces[0] || trace == traces[3]).into())])])
    };
    let positions = Vec::from_iter(traces.iter().map(put));
    node.store.state().lost.insert(positions[1]);
    let page = node.ok("/api/v1/traces?attribute=rows>0").await;
    assert_eq!(page["unreachable_shards"], json!([{"shard": 0, "error": "the pack is lost"}]));

    node.store.state().lost.clear();
    node.store.state().stuck.insert(positions[0]);
    let page = node.ok("/api/v1/traces?attribute=rows>0").await;
    assert!(ids(&page) == [traces[3]] && page["searched_back_to"].is_string(), "{page}");
    node.store.state().stuck.clear();
    let rest = node.ok(&format!("/api/v1/traces?attribute=rows>0&page={}", page["next"].as_str().unwrap())).await;
    assert_eq!(ids(&rest), [traces[0]]);
}
