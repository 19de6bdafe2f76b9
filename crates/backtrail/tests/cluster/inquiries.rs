//! Rates and searches of the pools, from the SDK to the commands.

use backtrail_sdk::{Inbound, Recorder};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::*;

/// Every tenth parcel fails.
fn serve(recorder: &Recorder, parcels: std::ops::Range<u32>) {
    for parcel in parcels {
        let mut request = recorder.visit("quote", Inbound::default());
        request.attribute("parcel.id", parcel);
        if parcel % 10 == 0 {
            request.fail("no tariff");
        }
    }
}

/// The requests and the failures.
fn sums(rates: &str) -> [u64; 2] {
    ["requests", "failed"]
        .map(|field| json(rates)["points"].as_array().unwrap().iter().filter_map(|it| it[field].as_u64()).sum())
}

#[test]
fn every_request_is_counted_once_and_can_be_kept_though_a_coordinator_and_a_store_node_die() {
    let (_turn, dir) = (turn(), tempfile::tempdir().unwrap());
    let up = Up::start(dir.path(), &["--hosts", "2", "--coordinators", "2", "--coordinator-flags=--export-delay 0s"]);
    let hosts = ["host-0", "host-1"].map(|host| up.recorder(host));
    serve(&hosts[0], 0..1000);
    end(up.named("coordinator-0"), Signal::KILL);
    end(up.named("store-2"), Signal::KILL);
    serve(&hosts[1], 1000..1500);

    let kept: Value = eventually(|| {
        let kept = json(&up.ask(&["trigger", "--attribute", "parcel.id=1234", "--wait", "--json"])?);
        holds(kept["unanswered_hosts"] == json!([]), &kept).map(|()| kept)
    });
    assert_eq!(kept["trace_ids"].as_array().unwrap().len(), 1, "{kept}");
    eventually(|| {
        up.ask(&["search", "--by", "parcel.id"]).and_then(|rows| holds(rows.contains("1234\nAll 1 trace."), rows))
    });

    eventually(|| up.ask(&["rates", "--json"]).and_then(|rates| holds(sums(&rates) == [1500, 150], rates)));
    let of_one = eventually(|| up.ask(&["rates", "--service", "host-1", "--operation", "quote", "--json"]));
    assert_eq!(sums(&of_one), [500, 50]);
    let metrics = get(&format!("{}/metrics", text(&up.named("store-0")["http"])), 200).unwrap();
    assert!(
        metrics
            .contains(r#"backtrail_store_fleet_requests_per_second{operation="(other operations)",service="host-0"}"#)
    );

    end(up.named("coordinator-1"), Signal::KILL);
    let _restarted = Process::restart(up.named("store-2"));
    let url = format!("{}/api/v1/rates", text(&up.named("store-2")["http"]));
    eventually(|| get(&url, 200).and_then(|rates| holds(sums(&rates) == [1500, 150], rates)));
}
