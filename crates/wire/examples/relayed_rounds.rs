//! Measures the rival of notes: each round's body goes once to each zone, where a relay that needs no trust copies it to the hosts.
//! A host's own link carries only the body's SHA-256. It plays one coordinator and 2,000 hosts on loopback, with no TLS.
//!
//! `cargo run --release -p backtrail-wire --example relayed_rounds` needs 8,100 file descriptors.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::scope;

use backtrail_model::ClusterKey;
use backtrail_wire::fingerprints::Fingerprints;
use sha2::{Digest, Sha256};

const HOSTS: usize = 2_000;
const ZONES: usize = 3;
const ROUNDS_PER_S: usize = 5;
const SECONDS: usize = 4;

/// The writing ends, and the reading ones.
fn connections(count: usize) -> (Vec<TcpStream>, Vec<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connect = |_| (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
    (0..count).map(connect).inspect(|(writer, _)| writer.set_nodelay(true).unwrap()).unzip()
}

/// The cores that this thread would have used, had the rounds come in real time.
fn cores() -> f64 {
    let stats = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    stats.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9 / SECONDS as f64
}

fn read(mut from: &TcpStream, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    from.read_exact(&mut bytes).unwrap();
    bytes
}

fn measure(traces_per_s: usize, is_relayed: bool) {
    let mut round =
        Vec::from_iter((0..traces_per_s / ROUNDS_PER_S).map(|it| ClusterKey(7).fingerprint((it as u128).into())));
    round.sort_unstable();
    let (body, rounds) = (&postcard::to_allocvec(&Fingerprints::packed(&round)).unwrap(), ROUNDS_PER_S * SECONDS);
    let ((to_hosts, own_links), (to_relays, relays_links)) = (connections(HOSTS), connections(ZONES));
    let (from_relays, relayed_links) = connections(HOSTS);
    scope(|threads| {
        let coordinator = threads.spawn(|| {
            let mut sent = 0;
            for _ in 0..rounds {
                let digest = Sha256::digest(body);
                let own = to_hosts.iter().map(|link| (link, if is_relayed { &digest[..] } else { &body[..] }));
                for (mut link, bytes) in to_relays.iter().filter(|_| is_relayed).map(|it| (it, &body[..])).chain(own) {
                    link.write_all(bytes).unwrap();
                    sent += bytes.len();
                }
            }
            (sent, cores())
        });
        let relays = threads.spawn(|| {
            for _ in (0..rounds).filter(|_| is_relayed) {
                let bodies = Vec::from_iter(relays_links.iter().map(|link| read(link, body.len())));
                from_relays
                    .iter()
                    .zip(bodies.iter().cycle())
                    .for_each(|(mut link, body)| link.write_all(body).unwrap());
            }
            cores()
        });
        let hosts = threads.spawn(|| {
            for (own, relayed) in (0..rounds).flat_map(|_| own_links.iter().zip(&relayed_links)) {
                let bytes = read(if is_relayed { relayed } else { own }, body.len());
                assert!(!is_relayed || read(own, 32)[..] == Sha256::digest(&bytes)[..]);
                assert_eq!(postcard::from_bytes::<Fingerprints>(&bytes).unwrap().to_vec(), round);
            }
            cores()
        });
        let ((sent, coordinator), relays, hosts) =
            (coordinator.join().unwrap(), relays.join().unwrap(), hosts.join().unwrap());
        let (each, in_all) = (sent / SECONDS / traces_per_s, HOSTS * body.len() / round.len());
        println!(
            "{traces_per_s} traces/s, relayed {is_relayed}: the coordinator sends {each} B a trace, and hosts get {in_all}"
        );
        println!("  cores: coordinator {coordinator:.3}, relays {relays:.3}, hosts {hosts:.3}");
    });
}

fn main() {
    for traces_per_s in [250, 2_750, 12_500] {
        [false, true].into_iter().for_each(|is_relayed| measure(traces_per_s, is_relayed));
    }
}
