//! Dialling a name that has several addresses, any of which may be a machine that is off.

use std::io;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};

/// How long an attempt runs alone before the next begins beside it, as RFC 8305 recommends.
const HEAD_START: Duration = Duration::from_millis(250);

/// Tries the addresses in order, and gives the first success or else the last error. A slow attempt goes on, but does not
/// hold up the later ones.
pub(crate) async fn first_to_answer<A, T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<A>,
    attempt: impl Fn(A) -> F,
) -> io::Result<T> {
    let (mut waiting, mut running) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        running.extend(waiting.next().map(&attempt));
        tokio::select! {
            outcome = running.next() => match outcome {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn silent_and_refusing_addresses_do_not_hide_a_live_one() {
    const REFUSES: u16 = 0;
    const SILENT: u16 = u16::MAX;
    // Each port is the milliseconds that its address takes to answer.
    let race = async |ports: &[u16]| {
        let attempt = async |address: std::net::SocketAddr| {
            tokio::time::sleep(Duration::from_millis(address.port().into())).await;
            if address.port() == REFUSES { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(address.port()) }
        };
        let (start, addresses) = (tokio::time::Instant::now(), ports.iter().map(|&port| ([127, 0, 0, 1], port).into()));
        (first_to_answer(addresses.collect(), attempt).await.map_err(|error| error.kind()), start.elapsed().as_millis())
    };
    assert_eq!(race(&[SILENT, REFUSES, SILENT, 5]).await, (Ok(5), 505));
    assert_eq!(race(&[900, SILENT, REFUSES]).await, (Ok(900), 900));
    assert_eq!(race(&[20, 5]).await, (Ok(20), 20));
    assert_eq!(race(&[REFUSES, REFUSES]).await, (Err(io::ErrorKind::ConnectionRefused), 0));
}
