//! More clients than a port keeps connections for.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::*;

const LIMIT: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(60);
/// HTTP/2's preface and an empty SETTINGS frame. Its sender never answers a GOAWAY or a PING.
const SILENT_GRPC: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

async fn connect(intake: &Harness, greeting: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(intake.http).await.unwrap();
    stream.write_all(greeting).await.unwrap();
    assert!(timeout(PATIENCE, stream.read(&mut [0; 1024])).await.unwrap().unwrap() > 0);
    stream
}

#[tokio::test]
async fn idle_connections_make_way_for_new_ones_and_a_request_in_progress_is_spared() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (intake, body) = (Harness::start().await, request([span(1)]));
    let head = "POST /v1/traces HTTP/1.1\r\nhost: x\r\ncontent-type: application/x-protobuf\r\n";
    let slow = format!("{head}content-length: {}\r\nexpect: 100-continue\r\n\r\n", body.len());
    let mut in_progress = connect(&intake, slow.as_bytes()).await;
    let empty = format!("{head}content-length: 0\r\n\r\n");
    let mut idle = vec![connect(&intake, SILENT_GRPC).await];
    while idle.len() < LIMIT + 1 {
        idle.push(connect(&intake, empty.as_bytes()).await);
    }
    assert_eq!(intake.counters.closed_connections.load(Relaxed), 2);

    in_progress.write_all(&body).await.unwrap();
    let mut status = [0; 12];
    in_progress.read_exact(&mut status).await.unwrap();
    assert_eq!((&status, intake.take_spans().len()), (b"HTTP/1.1 200", 1));
    for oldest in &mut idle[..2] {
        timeout(PATIENCE, oldest.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
}
