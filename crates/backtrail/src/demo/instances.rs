//! The demo's processes, and the incidents that `up --incidents` stages with them.

use std::time::Duration;

use super::Service;

/// The fleet needs some calm requests first, to learn what is usual.
const SLOW_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// A new version fails every parcel to Norway.
    BadDeploy,
    SlowDatabase,
}

#[derive(Clone, Copy)]
pub struct Instance {
    pub service: Service,
    /// Among those of its service, from zero.
    pub number: usize,
    pub fault: Option<Fault>,
}

impl Instance {
    pub const ALL: [Self; 9] = [
        Self::first(Service::Gateway),
        Self::first(Service::Addresses),
        Self::first(Service::Routing),
        Self::first(Service::Depots),
        Self::first(Service::Rates),
        Self::first(Service::Customs),
        Self { service: Service::Rates, number: 1, fault: Some(Fault::BadDeploy) },
        Self { service: Service::Routing, number: 1, fault: Some(Fault::SlowDatabase) },
        Self { service: Service::Routing, number: 2, fault: None },
    ];

    const fn first(service: Service) -> Self {
        Self { service, number: 0, fault: None }
    }

    pub fn running(has_incidents: bool) -> Vec<Self> {
        Self::ALL.into_iter().filter(|instance| has_incidents || instance.number == 0).collect()
    }

    pub fn name(self) -> String {
        match self.number {
            0 => self.service.name().into(),
            number => format!("{}-{number}", self.service.name()),
        }
    }

    pub fn version(self) -> &'static str {
        if self.fault == Some(Fault::BadDeploy) { "1.5.0" } else { "1.4.2" }
    }

    pub fn is_slow(self, age: Duration) -> bool {
        self.fault == Some(Fault::SlowDatabase) && age > SLOW_AFTER
    }
}
