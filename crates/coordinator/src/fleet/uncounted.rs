//! The services for which a host cannot vouch, as gaps and `backtrail status` name them.

use backtrail_model::Text;
use backtrail_wire::inquiry::UncountedService;
use backtrail_wire::link::{ToAgent, UNNAMED_EXPORTERS};
use compact_str::format_compact;

use super::{Fleet, Host};

/// A gap is stored with every trace.
const MOST_IN_A_GAP: usize = 3;

impl Host {
    /// Each with the reason that its plug-in gives. It has at least one if the host is uncounted.
    fn uncounted_services(&self) -> Vec<(&str, Option<&Text>)> {
        let reason = |service: &Text| self.unfit.iter().flatten().find(|it| it.0 == *service).map(|it| &it.1);
        let named = self.stock_services.iter().filter(|name| !name.is_empty() && *name != UNNAMED_EXPORTERS);
        let mut services = Vec::from_iter(named.map(|service| (service.as_str(), reason(service))));
        if services.is_empty() || services.len() < self.stock_services.len() || self.is_owed_exporters {
            services.push((UNNAMED_EXPORTERS, None));
        }
        services
    }

    /// The end of a gap's detail, such as `: billing, rates (its cure)`.
    pub(super) fn describe_uncounted(&self) -> Text {
        if self.stock_services.is_empty() {
            return Text::default();
        }
        let mut services = self.uncounted_services();
        services.sort_by_key(|(_, reason)| reason.is_none());
        let show = |&(service, reason): &(&str, Option<&Text>)| match reason {
            Some(reason) => format!("{service} ({reason})"),
            None => service.into(),
        };
        let named = Vec::from_iter(services.iter().take(MOST_IN_A_GAP).map(show)).join(", ");
        match services.len().saturating_sub(MOST_IN_A_GAP) {
            0 => format_compact!(": {named}"),
            more => format_compact!(": {named} and {more} more"),
        }
    }
}

impl Fleet {
    /// Also tells each host that lists `clear` to forget it. `None` until the store's roster has been read.
    pub(crate) fn uncounted_services(&mut self, clear: Option<&Text>) -> Option<Vec<UncountedService>> {
        let (mut all, mut clearing) = (Vec::new(), Vec::new());
        for (index, host) in self.iter().filter(|(_, host)| host.info.uncounted && host.may_return()) {
            for (service, reason) in host.uncounted_services() {
                clearing
                    .extend(clear.filter(|name| *name == service && host.unfit.is_some()).map(|name| (index, name)));
                let (host, service, reason) = (host.info.name.clone(), service.into(), reason.cloned());
                all.push(UncountedService { host, service, reason });
            }
        }
        clearing.into_iter().for_each(|(index, name)| self.send(index, ToAgent::ClearService(name.clone())));
        self.has_roster().then_some(all)
    }
}
