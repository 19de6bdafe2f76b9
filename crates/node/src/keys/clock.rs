//! The time by which certificates are dated and judged, so that no node's wrong clock cuts it off.
//!
//! A store node uses the store's agreed time. Any other learns that from the date of each certificate that it is issued.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls::pki_types::UnixTime;

/// Every certificate is valid from the start of 1975, and a machine with a dead battery starts in 1970.
const EARLIEST_UNIX_S: u64 = 157_766_400;

/// Gives the store's agreed time in Unix seconds, unless the node is stopping.
pub type AgreedTime = Box<dyn Fn() -> Option<u64> + Send + Sync>;

/// Clones are one clock.
#[derive(Clone, Default)]
pub(crate) struct Clock {
    agreed: Arc<OnceLock<AgreedTime>>,
    correction_s: Arc<AtomicI64>,
}

impl Clock {
    pub fn follow(&self, agreed: AgreedTime) {
        self.agreed.get_or_init(|| agreed);
    }

    pub fn correct(&self, unix_s: u64) {
        self.set_correction_s(unix_s as i64 - UnixTime::now().as_secs() as i64);
    }

    pub fn correction_s(&self) -> i64 {
        self.correction_s.load(Relaxed)
    }

    pub fn set_correction_s(&self, seconds: i64) {
        self.correction_s.store(seconds, Relaxed);
    }

    pub fn unix_s(&self) -> u64 {
        let corrected = || UnixTime::now().as_secs().saturating_add_signed(self.correction_s.load(Relaxed));
        self.agreed.get().and_then(|agreed| agreed()).unwrap_or_else(corrected).max(EARLIEST_UNIX_S)
    }

    /// A peer's certificate has expired only if the machine's own clock says so too. So one misdated certificate
    /// cannot make a coordinator refuse the fleet.
    pub fn for_peers(&self) -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_secs(
            self.unix_s().min(UnixTime::now().as_secs()).max(EARLIEST_UNIX_S),
        ))
    }
}

impl std::fmt::Debug for Clock {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Clock").field("correction_s", &self.correction_s).finish_non_exhaustive()
    }
}
