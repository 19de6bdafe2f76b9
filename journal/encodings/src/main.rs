//! Times encodings on copies of the busiest messages. Run it with `cargo run --release`.

use std::hint::black_box;
use std::time::Instant;

use serde::{Deserialize, Serialize};

/// Declares a struct for every library, with a typical value.
macro_rules! message {
    ($name:ident { $($tag:literal $(#[$meta:meta])* $field:ident: $type:ty = $value:expr,)* }) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode, bilrost::Message)]
        struct $name { $(#[n($tag)] $(#[$meta])* $field: $type,)* }

        impl $name {
            fn typical() -> Self {
                Self { $($field: $value,)* }
            }
        }
    };
}

const HASH: u64 = 0x9e37_79b9_7f4a_7c15;
const BOOT_MS: u64 = 864_000_000;
const UNIX_US: u64 = 1_800_000_000_000_000;

message!(Label {
    0 ticket: u64 = 5_000_000,
    1 asks: u32 = 1,
    2 left: u64 = 0,
    3 began_at_ms: Option<u64> = Some(BOOT_MS),
    4 newest_at_ms: Option<u64> = Some(BOOT_MS),
    5 evicted: bool = false,
    6 evicted_as_stored: bool = false,
    7 is_stored: bool = false,
    8 is_repeat: bool = false,
    9 record_bytes: u32 = 2_400,
    10 longest_loose_ms: u64 = 0,
});
message!(TriggerId { 0 host: u64 = HASH, 1 epoch: u64 = HASH, 2 sequence: u64 = 70_000, });
message!(Trigger { 0 id: TriggerId = TriggerId::typical(), 1 class: u32 = 2, 2 unix_us: u64 = UNIX_US, });
message!(Ask {
    0 #[cbor(with = "minicbor::bytes")] #[bilrost(encoding(plainbytes))] trace: [u8; 16] = [0xa7; 16],
    1 ticket: u64 = 5_000_000,
    2 trigger: Trigger = Trigger::typical(),
    3 allowance: u64 = 65_536,
});
message!(RollCall {
    0 round: u64 = 90_000,
    1 #[serde(with = "serde_bytes")] #[cbor(with = "minicbor::bytes")] #[bilrost(encoding(plainbytes))]
    asked: Vec<u8> = vec![0xa7; 5 * 1_250],
    2 sealer: u64 = HASH,
    3 next: u64 = 90_001,
    4 is_last_look: bool = false,
    5 since_ms: u64 = 0,
});
message!(Losses { 0 dropped_at_ms: Option<u64> = None, 1 forgot_at_ms: Option<u64> = Some(BOOT_MS), });
message!(RollAnswer {
    0 round: u64 = 90_000,
    1 hits: Vec<u32> = vec![],
    2 evicted: Vec<u32> = vec![],
    3 stored: Vec<u32> = vec![],
    4 losses: Losses = Losses::typical(),
    5 watch_ms: u64 = 60_000,
    6 has_kept_watches: bool = true,
    7 is_short_of_pins: bool = false,
    8 dropped_links_at_ms: Option<u64> = None,
});
message!(Site {
    0 service: String = "checkout".into(),
    1 operation: String = "POST /orders".into(),
    2 host: String = "host-1234".into(),
    3 span: u64 = HASH,
});
message!(Seal {
    0 triggers: Vec<Trigger> = vec![Trigger::typical(); 2],
    1 root: Site = Site::typical(),
    2 cause: Option<Site> = Some(Site::typical()),
    3 wait: Option<Site> = Some(Site::typical()),
    4 start_unix_us: u64 = UNIX_US,
    5 duration_ns: u64 = 90_000_000,
    6 spans: u64 = 40,
    7 sealer: u64 = HASH,
    8 sealed_at: u64 = BOOT_MS,
    9 as_of_unix_us: u64 = UNIX_US,
    10 is_closed: bool = false,
});

/// The quickest of many short runs, since the machine is shared.
fn nanoseconds(mut work: impl FnMut()) -> f64 {
    let mut run = || {
        let began = Instant::now();
        (0..1_000).for_each(|_| work());
        began.elapsed().as_secs_f64() * 1e6
    };
    (0..200).map(|_| run()).fold(f64::MAX, f64::min)
}

fn cell<T: PartialEq + std::fmt::Debug>(value: &T, write: impl Fn(&T, &mut Vec<u8>), read: impl Fn(&[u8]) -> T) {
    let mut bytes = Vec::new();
    let writing = nanoseconds(|| {
        bytes.clear();
        write(black_box(value), &mut bytes);
    });
    assert_eq!(&read(&bytes), value);
    let reading = nanoseconds(|| drop(black_box(read(black_box(&bytes)))));
    print!(" {} B, {writing:.0} + {reading:.0} ns |", bytes.len());
}

macro_rules! rows {
    ($($name:ident),*) => {$(
        let value = &$name::typical();
        print!("| {} |", stringify!($name));
        cell(value, |it, out| *out = postcard::to_extend(it, std::mem::take(out)).unwrap(), |it| postcard::from_bytes(it).unwrap());
        cell(value, |it, out| postbag::serialize_slim(out, it).unwrap(), |it| postbag::from_slim_slice(it).unwrap());
        cell(value, |it, out| postbag::serialize_full(out, it).unwrap(), |it| postbag::from_full_slice(it).unwrap());
        cell(value, |it, out| rmp_serde::encode::write_named(out, it).unwrap(), |it| rmp_serde::from_slice(it).unwrap());
        cell(value, |it, out| minicbor::encode(it, out).unwrap(), |it| minicbor::decode(it).unwrap());
        cell(value, |it, out| bilrost::Message::encode(it, out).unwrap(), |it| bilrost::OwnedMessage::decode(it).unwrap());
        println!();
    )*};
}

fn main() {
    println!("| | postcard | postbag, slim | postbag, full | rmp-serde, named | minicbor | bilrost |");
    rows!(Label, Ask, RollCall, RollAnswer, Seal);
}
