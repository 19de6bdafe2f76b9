use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use backtrail_wire::link::{Offer, OfferReason, ToAgent};
pub(crate) struct Knob(&'static str, u64, std::sync::OnceLock<u64>);
impl Knob { pub(crate) fn get(&self) -> u64 { *self.2.get_or_init(|| std::env::var(self.0).map_or(self.1, |it| it.parse().unwrap())) } }
pub(crate) static BEAT: Knob = Knob("BT_BEAT", 1, std::sync::OnceLock::new());
pub(crate) static SPARE: Knob = Knob("BT_SPARE", 100, std::sync::OnceLock::new());
pub(crate) static SHED: Knob = Knob("BT_SHED", 1_000_000, std::sync::OnceLock::new());
const NAMES: [&str; 14] = ["frames", "rounds", "askedB", "standB", "heldB", "lookB", "asks", "releases", "others", "fired", "firedOld", "firedPinned", "orphan", "late"];
static COUNTS: [AtomicU64; 14] = [const { AtomicU64::new(0) }; 14];
thread_local! { static MINE: RefCell<[u64; 14]> = const { RefCell::new([0; 14]) }; }
pub(crate) fn sent(messages: &[ToAgent]) {
    MINE.with_borrow_mut(|c| {
        c[0] += 1;
        for m in messages { match m {
            ToAgent::RollCall(r) => { c[1] += 1;
                c[if r.since_ms > 0 || r.is_last_look { 5 } else { 2 }] += r.asked.iter().map(|f| f.size() as u64).sum::<u64>();
                c[3] += r.standing.iter().map(|f| f.size() as u64).sum::<u64>();
                c[4] += r.held.iter().map(|f| f.size() as u64).sum::<u64>(); }
            ToAgent::Ask { .. } => c[6] += 1,
            ToAgent::Release { .. } => c[7] += 1,
            _ => c[8] += 1,
        } }
        if c[0] >= 50 { for (a, b) in COUNTS.iter().zip(c.iter_mut()) { a.fetch_add(std::mem::take(b), Relaxed); } }
    });
}
pub(crate) fn offered(offer: &Offer) {
    MINE.with_borrow_mut(|c| c[match offer.reason {
        OfferReason::Fired { .. } if offer.is_pinned => 11,
        OfferReason::Fired { .. } if offer.waited_ms > 600 => 10,
        OfferReason::Fired { .. } => 9,
        OfferReason::Orphaned { .. } => 12,
        _ => 13,
    }] += 1);
}
pub(crate) fn start() {
    std::thread::spawn(|| { use std::io::Write;
        let mut out = std::fs::File::create(std::env::var("BT_OUT").unwrap_or("/dev/null".into())).unwrap();
        writeln!(out, "t {}", NAMES.join(" ")).ok();
        loop { std::thread::sleep(std::time::Duration::from_secs(1));
            let line: Vec<_> = COUNTS.iter().map(|it| (it.swap(0, Relaxed) / 1000).to_string()).collect();
            writeln!(out, "{} {}", std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 1000, line.join(" ")).ok();
        }
    });
}
