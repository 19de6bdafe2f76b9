//! Whether a machine that is shutting down still runs a stock OpenTelemetry SDK. Such an SDK never says that it exits.

/// Over twice the 5 s for which an SDK holds spans by default.
const QUIET_MS: u64 = 12_000;

/// An SDK counts as gone once the OTLP ports have had no connection and no export for [`QUIET_MS`] of the shutdown.
pub struct Exporters {
    /// The start of the shutdown, or the last sign of an SDK since.
    seen_ms: u64,
}

impl Exporters {
    pub fn watch_from(now_ms: u64) -> Self {
        Self { seen_ms: now_ms }
    }

    /// `exported_ms` is `None` on a host that has no such SDK.
    pub fn are_gone(&mut self, now_ms: u64, exported_ms: Option<u64>, connections: u64) -> bool {
        let Some(exported_ms) = exported_ms else { return true };
        self.seen_ms = self.seen_ms.max(if connections > 0 { now_ms } else { exported_ms });
        now_ms >= self.seen_ms + QUIET_MS
    }
}

#[test]
fn an_export_or_an_open_connection_restarts_the_wait() {
    let mut exporters = Exporters::watch_from(100_000);
    assert!(exporters.are_gone(100_000, None, 1));
    assert!(!exporters.are_gone(111_000, Some(0), 0), "an idle SDK may serve a request as it drains");
    assert!(!exporters.are_gone(113_000, Some(105_000), 0));
    assert!(exporters.are_gone(117_000, Some(105_000), 0));
    assert!(!exporters.are_gone(118_000, Some(105_000), 1));
    assert!(!exporters.are_gone(129_000, Some(105_000), 0));
    assert!(exporters.are_gone(130_000, Some(105_000), 0));
}
