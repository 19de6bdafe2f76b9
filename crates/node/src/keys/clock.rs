//! The time by which certificates are dated and judged, so that no node's wrong clock cuts it off.
//!
//! A store node uses the store's agreed time. Any other learns that from the date of each certificate that it is issued.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls::pki_types::UnixTime;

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
        self.correction_s.store(unix_s as i64 - UnixTime::now().as_secs() as i64, Relaxed);
    }

    pub fn unix_s(&self) -> u64 {
        let corrected = || UnixTime::now().as_secs().saturating_add_signed(self.correction_s.load(Relaxed));
        self.agreed.get().and_then(|agreed| agreed()).unwrap_or_else(corrected)
    }

    /// A peer's certificate has expired only if the machine's own clock says so too. So one misdated certificate
    /// cannot make a coordinator refuse the fleet.
    pub fn for_peers(&self) -> UnixTime {
        UnixTime::since_unix_epoch(Duration::from_secs(self.unix_s().min(UnixTime::now().as_secs())))
    }
}

impl std::fmt::Debug for Clock {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Clock").field("correction_s", &self.correction_s).finish_non_exhaustive()
    }
}
