//! Violations, counted by promise and kind.

use std::collections::BTreeMap;

const EXAMPLES_PER_KIND: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A stored trace is complete, or lists each missing host and the true reason.
    Declared,
    /// A trigger pins the trace on every live host within 2 s.
    Pinned,
    /// Every read of an acknowledged trace returns the same spans, none duplicated or foreign.
    Durable,
    /// Every trigger is stored or counted as refused, and errors are favoured.
    Counted,
    /// What this scenario must show beyond the promises.
    Scenario,
}

impl Promise {
    pub const ALL: [Self; 5] = [Self::Declared, Self::Pinned, Self::Durable, Self::Counted, Self::Scenario];

    pub fn name(self) -> &'static str {
        ["promise_1", "promise_2", "promise_3", "promise_4", "scenario"][self as usize]
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub promise: Promise,
    pub kind: &'static str,
    pub detail: String,
}

#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The number of each kind, and the first few details.
    pub kinds: BTreeMap<(Promise, &'static str), (u64, Vec<String>)>,
}

impl Findings {
    pub fn add(&mut self, promise: Promise, kind: &'static str, detail: String) {
        let (count, examples) = self.kinds.entry((promise, kind)).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_PER_KIND {
            examples.push(detail);
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (kind, (more, details)) in other.kinds {
            let (count, examples) = self.kinds.entry(kind).or_default();
            *count += more;
            examples.extend(details);
            examples.truncate(EXAMPLES_PER_KIND);
        }
    }

    pub fn count(&self, promise: Promise) -> u64 {
        self.kinds.iter().filter(|((of, _), _)| *of == promise).map(|(_, (count, _))| count).sum()
    }
}

impl Extend<Finding> for Findings {
    fn extend<I: IntoIterator<Item = Finding>>(&mut self, findings: I) {
        findings.into_iter().for_each(|Finding { promise, kind, detail }| self.add(promise, kind, detail));
    }
}
