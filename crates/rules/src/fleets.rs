//! The fleet's rules, which only add to a host's own: whatever either of them hides stays hidden.

use std::sync::Arc;

use crate::pattern::Pattern;
use crate::{Rules, RulesError};

impl Rules {
    pub fn parse_fleets(text: &str) -> Result<Self, RulesError> {
        Some(Self::parse(text)?)
            .filter(|it| it.redact_credentials != Some(false))
            .ok_or(RulesError::FleetShowsCredentials)
    }

    /// These rules, which are a host's own, and then the fleet's.
    pub fn with_fleets(&self, fleets: &Self) -> Self {
        let (mut both, mut fleets, veil) = (self.clone(), fleets.clone(), Arc::new(self.redact.clone()));
        fleets.rules.iter_mut().for_each(|rule| rule.get_mut().veil = Some(veil.clone()));
        fleets.ignore.iter_mut().for_each(|ignore| ignore.get_mut().veil = Some(veil.clone()));
        both.rules.extend(fleets.rules);
        both.ignore.extend(fleets.ignore);
        both.push.extend(fleets.push);
        both.hidden_keys.extend(fleets.hidden_keys);
        both.redact_credentials = fleets.redact_credentials.max(self.redact_credentials);
        both.allow_names = match (both.allow_names, fleets.allow_names) {
            (Some(own), Some(theirs)) => {
                let shared = own.iter().filter(|it| is_covered(it, &theirs));
                Some(shared.chain(theirs.iter().filter(|it| is_covered(it, &own))).cloned().collect())
            }
            (own, theirs) => own.or(theirs),
        };
        both.finished()
    }

    /// What `former` hides and these rules may not, in words.
    pub fn reveals(&self, former: &Self) -> Vec<String> {
        let keys = former.hidden_keys.iter().filter(|key| !self.lists_key(key)).map(|key| format!("the key {key:?}"));
        let names = match (&former.allow_names, &self.allow_names) {
            (None, _) => Vec::new(),
            (Some(_), None) => vec!["every name and message".into()],
            (Some(former), Some(allowed)) => {
                let added = allowed.iter().filter(|it| !is_covered(it, former));
                added.map(|it| format!("the name {:?}", it.to_string())).collect()
            }
        };
        let credentials = former.redact_credentials > self.redact_credentials;
        keys.chain(names).chain(credentials.then(|| "credentials, on hosts that show them".into())).collect()
    }

    /// A host may have turned the built-in keys off, so those do not count.
    fn lists_key(&self, key: &str) -> bool {
        self.hidden_keys.iter().any(|it| Pattern::from(it.clone()).matches_any_case(key.as_bytes()))
    }

    /// In words, the tables whose `service` matches none of these. Aliases tell nothing, so there are none if the rules hide services.
    pub fn unmatched(&self, services: &[&str]) -> Vec<String> {
        if self.redact.hides_service || self.redact.hides_namespace {
            return Vec::new();
        }
        let rules = self.iter().map(|rule| (format!("rule {:?}", rule.name), &rule.service));
        let ignores = self.ignore.iter().map(|it| ("an [[ignore]]".into(), &it.get_ref().service));
        let tables = rules.chain(ignores).chain(self.push.iter().map(|it| ("a [[push]]".into(), &it.service)));
        let unmatched = tables.filter(|(_, it)| !it.is_any() && !services.iter().any(|name| it.matches_service(name)));
        unmatched.map(|(table, it)| format!("{table} has service = {:?}", it.to_string())).collect()
    }
}

fn is_covered(pattern: &Pattern, by: &[Pattern]) -> bool {
    by.iter().any(|other| other.covers(pattern))
}
