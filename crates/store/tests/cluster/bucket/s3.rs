//! A real S3 server: SeaweedFS, which `.ci/install` puts in `target/seaweedfs`.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use backtrail_archive::Location;
use backtrail_archive::object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use bytes::Bytes;
use futures::TryStreamExt;
use rustix::process::{Pid, Signal, kill_process};

use super::{DAY_S, HOUR_S, Rig};
use crate::harness::until;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/seaweedfs/bin/weed");
const IDENTITIES: &str = r#"{"identities": [{"name": "store", "actions": ["Admin", "Read", "Write", "List"],
    "credentials": [{"accessKey": "store", "secretKey": "secret"}]}]}"#;

struct Server {
    process: Child,
    endpoint: String,
    _dir: tempfile::TempDir,
}

impl Server {
    /// It listens only on a loopback address of its own, and calls nobody.
    async fn start() -> Self {
        let (dir, ip) =
            (tempfile::tempdir().unwrap(), Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1));
        std::fs::write(dir.path().join("identities.json"), IDENTITIES).unwrap();
        let listeners = ["master", "volume", "filer", "s3"].map(|it| [format!("{it}.port"), format!("{it}.port.grpc")]);
        let sockets =
            Vec::from_iter(listeners.concat().into_iter().map(|it| (it, TcpListener::bind((ip, 0)).unwrap())));
        let ports = Vec::from_iter(sockets.into_iter().map(|(name, it)| (name, it.local_addr().unwrap().port())));
        let flags = "-dir=. -s3 -s3.config=identities.json -s3.port.iceberg=0 -s3.localSocket=s3.sock \
            -filer.localSocket=filer.sock -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=50 \
            -volume.minFreeSpace=0";
        let mut command = Command::new(PROGRAM);
        command.args(["server", &format!("-ip={ip}"), &format!("-ip.bind={ip}")]).args(flags.split_whitespace());
        command.args(ports.iter().map(|(name, port)| format!("-{name}={port}")));
        command
            .current_dir(dir.path())
            .env_clear()
            .env("TMPDIR", dir.path())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        let process = command.spawn().expect("run .ci/install");
        let server = Self { process, endpoint: format!("http://{ip}:{}", ports[6].1), _dir: dir };
        // The first upload makes the bucket.
        let objects = server.open("secret");
        until("the server takes objects", async || objects.put(&"first".into(), "object".into()).await.is_ok()).await;
        server
    }

    fn open(&self, secret: &str) -> Arc<dyn ObjectStore> {
        let variables = [
            ("ENDPOINT_URL", &*self.endpoint),
            ("ALLOW_HTTP", "true"),
            ("ACCESS_KEY_ID", "store"),
            ("SECRET_ACCESS_KEY", secret),
        ];
        let variables = variables.map(|(name, value)| (format!("AWS_{name}"), value.to_owned()));
        "s3://traces/prod".parse::<Location>().unwrap().open_with(variables.into()).unwrap()
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().ok();
        self.process.wait().ok();
    }
}

/// The data and the guides.
async fn parts(objects: &dyn ObjectStore) -> Vec<Bytes> {
    let mut parts = Vec::new();
    for object in objects.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if ["/error/", "/slow/"].iter().any(|class| object.location.as_ref().contains(class))
            && let Ok(found) = objects.get(&object.location).await
        {
            parts.extend(found.bytes().await);
        }
    }
    parts
}

#[tokio::test]
async fn traces_move_to_s3_outlast_its_outage_and_are_erased_and_swept_there() {
    let server = Server::start().await;
    let (objects, first) = (server.open("secret"), "first".into());
    assert!(matches!(server.open("wrong").get(&first).await, Err(Error::PermissionDenied { .. })));
    assert!(matches!(objects.head(&"none".into()).await, Err(Error::NotFound { .. })));
    let stale = PutMode::Update(UpdateVersion { e_tag: Some("\"0\"".into()), version: None });
    assert!(matches!(objects.put_opts(&first, "other".into(), stale.into()).await, Err(Error::Precondition { .. })));

    let mut rig = Rig::start_with(3, 2, Some(Location::Open(objects.clone()))).await;
    let (traces, (leaked, secret)) = (rig.store_all_sorts().await, rig.leak(None).await);
    let before = rig.answers(0, &traces).await;
    rig.move_all(traces.len() + 1).await;
    rig.until_off_the_disks().await;

    rig.check(&traces, &before).await;

    // The nodes start with empty caches.
    rig.restart_all().await;
    server.signal(Signal::STOP);
    let fresh = rig.leak(None).await.0;
    assert_eq!(rig.cluster.read(1, fresh, "1").await, Ok(vec!["leak".into()]));
    assert_eq!(rig.cluster.try_read(1, traces[0]).await.unwrap_err().0, 503);
    rig.ask("DELETE", fresh, "").await;
    server.signal(Signal::CONT);

    let has_secret = async || parts(&*objects).await.iter().any(|part| secret.is_in(part));
    assert!(has_secret().await);
    rig.ask("DELETE", leaked, "").await;
    until("it is erased", async || !has_secret().await).await;
    rig.restart_all().await;
    for trace in traces {
        let path = format!("/api/v1/traces/{trace}?revision=1");
        assert_eq!(rig.cluster.answer(0, &path).await.1["resourceSpans"], before[&path].1["resourceSpans"]);
    }

    rig.cluster.crash_together(&[0, 1, 2]).await;
    rig.skip(31 * DAY_S);
    (0..3).for_each(|node| rig.cluster.run(node));
    rig.cluster.settle().await;
    until("all have expired", async || rig.found(0, "").await.is_empty()).await;
    rig.skip(HOUR_S);
    until("their parts are deleted", async || parts(&*objects).await.is_empty()).await;
}
