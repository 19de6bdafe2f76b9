//! Releases up to 0.5.0 named a service without its namespace. A reader gives their services today's names.

use std::sync::Arc;

use backtrail_model::proto::{Fields, Value};
use backtrail_model::{Source, Text, service};

use super::Former;
use crate::Evidence;
use crate::term::{self, Term};

impl Former {
    pub(super) fn with_full_names(mut self) -> Self {
        let bare: Vec<Text> = self.sources.iter().map(|source| source.service.clone()).collect();
        for source in &mut self.sources {
            if let Some(namespace) = namespace_of(source) {
                Arc::make_mut(source).service = service::full_name(&namespace, &source.service);
                self.has_renamed_services = true;
            }
        }
        for (evidence, groups) in self.entries.iter_mut().filter(|_| self.has_renamed_services) {
            let Some(Evidence { headline, triggers, .. }) = evidence else { continue };
            // A name stays bare if the entry has no spans of it, or has them from several namespaces.
            let rename = |name: &mut Text, host: &str| {
                let numbers = groups.iter().map(|group| group.0 as usize).filter(|&it| bare.get(it) == Some(name));
                let sources: Vec<_> = numbers.map(|number| &self.sources[number]).collect();
                let has_host = sources.iter().any(|source| source.host == host);
                let mut names = sources.iter().filter(|it| !has_host || it.host == host).map(|source| &source.service);
                if let Some(full) = names.next().filter(|first| names.all(|other| other == *first)) {
                    *name = full.clone();
                }
            };
            rename(&mut headline.service, "");
            let wait = headline.longest_wait.as_mut().map(|wait| &mut wait.site);
            for site in wait.into_iter().chain(headline.cause.as_mut().map(|cause| &mut cause.site)) {
                rename(&mut site.service, &site.host);
            }
            triggers.iter_mut().for_each(|trigger| rename(&mut trigger.cause.service, &trigger.host));
        }
        self
    }
}

fn namespace_of(source: &Source) -> Option<String> {
    let mut namespace = None;
    for field in Fields::new(&source.resource) {
        let (1, Value::Bytes(pair)) = field else { continue };
        term::of_pair(pair, &mut |term| match term {
            Term::Attribute(key, text) if key == service::NAMESPACE_KEY.as_bytes() => {
                namespace = Some(String::from_utf8_lossy(text).into_owned());
            }
            _ => {}
        });
    }
    namespace.filter(|namespace| !namespace.is_empty())
}
