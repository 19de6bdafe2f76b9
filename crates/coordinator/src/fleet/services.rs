//! Which service a name means, where it may lack its namespace.

use std::collections::BTreeMap;

use backtrail_model::{Text, service};

/// By each name to which a service answers: that service, or `None` if several do and none has it as its full name.
#[derive(Clone, Debug, Default)]
pub(crate) struct Services(BTreeMap<Text, Option<Text>>);

impl Services {
    pub(crate) fn of<'a>(full_names: impl Iterator<Item = &'a Text>) -> Self {
        let mut by_name = BTreeMap::from_iter(full_names.map(|full| (full.clone(), Some(full.clone()))));
        for full in Vec::from_iter(by_name.keys().cloned()) {
            for name in service::names(full.as_bytes()).skip(1).map(Text::from_utf8_lossy) {
                let known = by_name.entry(name.clone()).or_insert_with(|| Some(full.clone()));
                known.take_if(|known| *known != full && *known != name);
            }
        }
        Self(by_name)
    }

    pub(crate) fn named(&self, name: &str) -> Option<&Text> {
        self.0.get(name)?.as_ref()
    }
}

#[test]
fn a_name_without_its_namespace_means_a_service_only_while_no_other_has_it() {
    let all = ["rates/api", "reports/api", "rates/quote", "mail", "old/mail"].map(Text::from);
    let services = Services::of(all.iter());
    let found = ["api", "rates/api", "quote", "mail"].map(|name| services.named(name).map(Text::as_str));
    assert_eq!(found, [None, Some("rates/api"), Some("rates/quote"), Some("mail")]);
}
