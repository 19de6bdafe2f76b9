//! Clocks that are wrong together delete nothing, and restarts do not make a wrong one win.

use std::time::{Duration, Instant, SystemTime};

use backtrail_wire::store::{HostsClock, StoreReply, StoreRequest};
use tokio::time::sleep;

use crate::harness::{Cluster, until};

const FOUR_DAYS: i64 = 4 * 86_400;
/// Leaders look for expired entries several times in this time.
const LONG_ENOUGH: Duration = Duration::from_secs(3);

fn set_errors(cluster: &Cluster, error_s: i64) {
    cluster.stores.iter().for_each(|store| store.config.wall_clock.set_error(error_s));
}

/// Makes the node's saved time look like that of an earlier boot.
fn reboot(cluster: &Cluster, node: usize) {
    let (path, boot_id) = (cluster.data(node).join("time"), std::fs::read("/proc/sys/kernel/random/boot_id").unwrap());
    let mut copy = std::fs::read(&path).unwrap();
    copy.truncate(copy.len() / 2);
    let place = copy.windows(boot_id.len()).position(|bytes| bytes == boot_id).unwrap();
    copy[place] = b'x';
    let checksum = xxhash_rust::xxh3::xxh3_64(&copy[8..]);
    copy[..8].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(path, copy.repeat(2)).unwrap();
}

#[tokio::test]
async fn all_clocks_days_ahead_delete_nothing_even_across_a_reboot_and_real_time_still_does() {
    let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(600).into())).await;
    let mut writer = cluster.writer();
    writer.store(10).await;
    set_errors(&cluster, FOUR_DAYS);
    sleep(LONG_ENOUGH).await;
    cluster.check(&[0], &writer.stored).await;
    for node in 0..3 {
        until("the time is saved", async || cluster.data(node).join("time").exists()).await;
        cluster.crash(node).await;
        reboot(&cluster, node);
    }
    set_errors(&cluster, 2 * FOUR_DAYS);
    (0..3).for_each(|node| cluster.run(node));
    cluster.settle().await;
    sleep(LONG_ENOUGH).await;
    cluster.check(&[0], &writer.stored).await;

    cluster.set_clocks(700);
    for &trace in writer.stored.keys() {
        until("it expires", async || cluster.read(0, trace, "1").await == Err((404, "expired".into()))).await;
    }
}

#[tokio::test]
async fn a_clock_that_is_behind_does_not_date_traces_after_an_outage() {
    const BEHIND_S: i64 = 4000;
    const OUTAGE_S: i64 = 3000;
    for is_reboot in [false, true] {
        let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(86_400).into())).await;
        let mut writer = cluster.writer();
        cluster.stores[1].config.wall_clock.set_error(-BEHIND_S);
        writer.store(3).await;
        for node in 0..2 {
            let names_wrong = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).contains(&cluster.address(1));
            let is_saved = async || std::fs::read(cluster.data(node).join("time")).is_ok_and(names_wrong);
            until("the wrong clock is noted", is_saved).await;
        }
        cluster.stop(2).await;
        until("the stopped node has lost its votes", async || {
            let groups = cluster.get(0, "/api/v1/cluster").await.1["groups"].take();
            groups.as_array().unwrap().iter().all(|group| group["voters"].as_array().is_some_and(|it| it.len() == 2))
        })
        .await;
        for node in 0..2 {
            cluster.crash(node).await;
            if is_reboot {
                reboot(&cluster, node);
            }
        }
        cluster.set_clocks(OUTAGE_S);
        (0..2).for_each(|node| cluster.run(node));
        let now = SystemTime::now() + Duration::from_secs(OUTAGE_S as u64);
        writer.stored.clear();
        writer.store(6).await;
        for trace in writer.stored.keys() {
            let body = cluster.answer(0, &format!("/api/v1/traces/{trace}")).await.1;
            let stored_at = humantime::parse_rfc3339(body["stored_at"].as_str().unwrap()).unwrap();
            assert!(stored_at > now - Duration::from_secs(60), "{}", body["stored_at"]);
        }
    }
}

#[tokio::test]
async fn a_node_that_missed_a_jump_back_does_not_have_the_traces_of_that_time_expire() {
    for is_reboot in [false, true] {
        let mut cluster = Cluster::start(3, |config| config.retention = Some(Duration::from_secs(600).into())).await;
        let mut writer = cluster.writer();
        until("the time is saved", async || cluster.data(2).join("time").exists()).await;
        cluster.stop(2).await;
        if is_reboot {
            reboot(&cluster, 2);
        }
        set_errors(&cluster, -FOUR_DAYS);
        sleep(LONG_ENOUGH).await;
        writer.store(10).await;
        set_errors(&cluster, 0);
        sleep(LONG_ENOUGH).await;
        cluster.run(2);
        cluster.settle().await;
        sleep(LONG_ENOUGH).await;
        cluster.check(&cluster.up(), &writer.stored).await;
    }
}

#[tokio::test]
async fn a_new_coordinator_is_told_of_a_jump_that_no_process_was_there_to_see() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    for (error_s, expected_minutes) in [(0, [0, 0]), (630, [10, 0]), (300, [10, 5])] {
        let saved = |cluster: &Cluster, node| std::fs::read(cluster.data(node).join("time")).unwrap_or_default().len();
        let before = [0, 1, 2].map(|node| if error_s == 0 { 0 } else { saved(&cluster, node) });
        cluster.crash_together(&[0, 1, 2]).await;
        set_errors(&cluster, error_s);
        (0..3).for_each(|node| cluster.run(node));
        let StoreReply::Sync(synced) = cluster.writer().ask(StoreRequest::Sync(Box::default())).await else { panic!() };
        assert_eq!([synced.clock_step.ahead_ms, synced.clock_step.back_ms].map(|ms| ms / 60_000), expected_minutes);
        until("the jump is saved", async || (0..3).all(|node| saved(&cluster, node) > before[node] + 8)).await;
    }
}

#[tokio::test]
async fn a_trace_has_its_true_date_though_most_clocks_are_wrong() {
    assert!(is_date_true_with_wrong_clocks(2, &[0, 0]).await);
}

#[tokio::test]
async fn hosts_that_agree_with_a_wrong_store_clock_do_not_outvote_more_machines() {
    assert!(is_date_true_with_wrong_clocks(1, &[FOUR_DAYS, FOUR_DAYS, 0]).await);
}

/// The readings mirror those of `a_trace_has_its_true_date_though_most_clocks_are_wrong`.
#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: most machines' clocks are believed")]
async fn known_issue_a_trace_has_its_true_date_though_most_machines_agree_with_a_wrong_store_clock() {
    let is_true = is_date_true_with_wrong_clocks(1, &[FOUR_DAYS; 2]).await;
    assert!(is_true, "KNOWN ISSUE: most machines' clocks are believed");
}

#[tokio::test]
#[should_panic(expected = "KNOWN ISSUE: the store's clocks are believed")]
async fn known_issue_a_trace_has_its_true_date_though_every_store_nodes_clock_is_wrong() {
    assert!(is_date_true_with_wrong_clocks(3, &[0, 0]).await, "KNOWN ISSUE: the store's clocks are believed");
}

/// The clocks of so many of three nodes are wrong, and each host's is ahead by so many seconds.
async fn is_date_true_with_wrong_clocks(wrong: usize, hosts_ahead_s: &[i64]) -> bool {
    let cluster = Cluster::start(3, |_| {}).await;
    let mut writer = cluster.writer();
    let unix_us = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let readings = hosts_ahead_s.iter().map(|ahead_s| unix_us.strict_add_signed(ahead_s * 1_000_000));
    writer.client.set_hosts_clock(HostsClock::of(readings.collect()), Instant::now());
    cluster.stores[..wrong].iter().for_each(|store| store.config.wall_clock.set_error(FOUR_DAYS));
    writer.store_while_polling().await;
    let trace = writer.store_unrivalled().await;
    let body = cluster.answer(0, &format!("/api/v1/traces/{trace}")).await.1;
    humantime::parse_rfc3339(body["stored_at"].as_str().unwrap()).unwrap() < SystemTime::now() + Duration::from_secs(60)
}
