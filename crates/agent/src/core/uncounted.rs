//! The services for which the host cannot vouch: why, and the operator's word that one has moved to a plug-in.

use std::collections::BTreeMap;

use backtrail_model::Text;
use backtrail_wire::link::UNNAMED_EXPORTERS;

use super::Agent;

const MOST_UNFIT: usize = 64;

/// By service, what its plug-in last said that it cannot see, and when. A live one repeats that, so it is not saved.
#[derive(Debug, Default)]
pub struct Unfit(BTreeMap<Text, (Text, u64)>);

impl Agent {
    /// Call it after ingesting the exporter's batch that marks the host.
    pub fn note_unfit(&mut self, service: &Text, reason: &Text) {
        let unfit = &mut self.unfit.0;
        match unfit.get_mut(service) {
            // Processes of one service may give different reasons, and must not each change the registration.
            Some((known, said_ms)) if known == reason => *said_ms = self.now.ms,
            Some(_) => {}
            None => {
                if unfit.len() < MOST_UNFIT {
                    unfit.insert(service.clone(), (reason.clone(), self.now.ms));
                    self.reports.info_stale = true;
                }
            }
        }
    }

    pub(super) fn expire_unfit(&mut self) {
        let before = self.unfit.0.len();
        self.unfit.0.retain(|_, &mut (_, said_ms)| self.now.ms < said_ms + self.settings.horizon_ms);
        self.reports.info_stale |= self.unfit.0.len() < before;
    }

    /// Each service as it may leave the host, and its reason.
    pub(super) fn unfit_services(&self) -> Vec<(Text, Text)> {
        let shown = |service| self.sources.redactor.service(service).into_owned();
        self.unfit.0.iter().map(|(service, (reason, _))| (shown(service), reason.clone())).collect()
    }

    /// One that has exported within a horizon stays, since traces may yet need its spans. Its next export marks the host again.
    pub(super) fn clear_service(&mut self, service: &str) {
        let quiet_since_ms = self.now.ms.saturating_sub(self.settings.horizon_ms);
        let is_named = |name: &str| name == service || name.is_empty() && service == UNNAMED_EXPORTERS;
        if !self.sources.retire_exporter(is_named, quiet_since_ms) {
            return;
        }
        let is_quiet = self.totals.loose_ms.is_some_and(|heard_ms| heard_ms < quiet_since_ms);
        if is_quiet && self.sources.exported_services().is_empty() {
            (self.totals.loose_ms, self.totals.exporter) = (None, None);
            // The service's last process may just have died with spans that it never exported.
            self.note_unnamed_loss();
        }
        (self.changes.any, self.reports.info_stale) = (true, true);
    }
}
