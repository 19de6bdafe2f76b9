//! A reduced digest gives the answer that the plain rule gives on all of a trace's spans.

use backtrail_model::Class;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::kept;
use crate::trace::*;

const SERVICES: [&str; 5] = ["gateway", "rates", "depots", "customs", "maps"];

/// A span with all that is below it. Its name is unique, and its times are in milliseconds.
struct Plain {
    name: String,
    service: &'static str,
    kind: Kind,
    from: u64,
    to: u64,
    error: Option<&'static str>,
    children: Vec<Plain>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Visit,
    Call,
    Inner,
}

impl Plain {
    fn all(&self) -> Vec<&Self> {
        std::iter::once(self).chain(self.children.iter().flat_map(Self::all)).collect()
    }

    fn own(&self) -> u64 {
        let mut times: Vec<_> = self.children.iter().map(|child| (child.from, child.to)).collect();
        times.sort_unstable();
        let (mut idle, mut busy_until) = (0, self.from);
        for (from, to) in times {
            idle += from.saturating_sub(busy_until);
            busy_until = busy_until.max(to);
        }
        idle + self.to - busy_until
    }

    /// The rule of docs/api.md, "The cause".
    fn cause(&self) -> &Self {
        let failed = || self.children.iter().filter(|child| child.error.is_some());
        let Some(last) = failed().max_by_key(|child| child.to) else { return self };
        let first = failed().filter(|child| child.to > last.from).min_by_key(|child| child.to).unwrap();
        let was_caught = |child: &Self| {
            let beside = self.children.iter().filter(|other| other.from < child.to);
            let went_on = self.to - beside.map(|other| other.to).max().unwrap();
            self.kind != Kind::Call && self.error != child.error && went_on > 10 && 2 * went_on > self.to - self.from
        };
        if was_caught(first) && was_caught(last) { self } else { first.cause() }
    }

    fn tree(&self) -> Tree {
        let tree = match self.kind {
            Kind::Visit => server(self.service, &self.name, self.from, self.to),
            Kind::Call => client(&self.name, self.from, self.to),
            Kind::Inner => inner(&self.name, self.from, self.to),
        };
        self.error.into_iter().fold(tree, Tree::failed).over(self.children.iter().map(Self::tree))
    }
}

struct Maker {
    random: StdRng,
    made: usize,
    most: usize,
    fails: bool,
}

impl Maker {
    /// Children run in turn or side by side, and are usually few.
    fn span(&mut self, kind: Kind, depth: usize, (from, to): (u64, u64), error: Option<&'static str>) -> Plain {
        self.made += 1;
        let name = format!("span {}", self.made);
        let mut span = Plain { name, service: SERVICES[depth], kind, from, to, error, children: Vec::new() };
        let count = if kind == Kind::Call { 1 } else { [0, 1, 1, 1, 2, 3, 5, 45][self.random.random_range(0..8)] };
        let count = if self.made == 1 { count.max(2) } else { count };
        if to - from < 10_000 || self.made > self.most && kind != Kind::Call {
            return span;
        }
        let is_in_turn = self.random.random_bool(0.5);
        for place in 0..count {
            let slot = if is_in_turn { (to - from) / count } else { to - from };
            let opens = if is_in_turn { from + place * slot } else { from };
            let margin = if count == 1 { slot / 20 } else { slot / 3 };
            let closes = if self.random.random_bool(0.1) { opens + slot * 2 / 5 } else { opens + slot };
            let times = (opens + self.random.random_range(1..margin / 8), closes - self.random.random_range(1..margin));
            let fails = self.fails && self.random.random_bool(if error.is_some() { 0.7 } else { 0.05 });
            let error = fails
                .then(|| error.filter(|_| self.random.random_bool(0.7)).unwrap_or(["busy", "full"][self.made % 2]));
            let child = match kind {
                Kind::Call => self.span(Kind::Visit, depth + 1, times, error),
                _ if depth + 1 < SERVICES.len() && self.random.random_bool(0.4) => {
                    self.span(Kind::Call, depth, times, error)
                }
                _ => self.span(Kind::Inner, depth, times, error),
            };
            span.children.push(child);
        }
        span
    }
}

/// Calls `check` with each random trace, whether its digest was stored on the way, and its headline.
fn each(fails: bool, mut check: impl FnMut(&Plain, bool, backtrail_model::Headline, &str)) {
    for seed in 0..300 {
        let most = [10, 40, 150, 600][seed as usize % 4];
        let mut maker = Maker { random: StdRng::seed_from_u64(seed), made: 0, most, fails };
        let plain = maker.span(Kind::Visit, 0, (0, 40_000_000_000), fails.then_some("boom"));
        let case = kept(if fails { Class::Error } else { Class::Slow }, "gateway", "span 1", plain.tree());
        for (is_stock, is_stored) in [(false, false), (true, false), (false, true), (true, true)] {
            let visits = case.tree.visits(is_stock);
            let headline = case.headline(&merged_from_pieces(&visits, seed / 8, is_stored));
            let about = format!("seed {seed}, {} spans, stock SDK: {is_stock}, stored: {is_stored}", maker.made);
            assert_eq!((headline.operation.as_str(), headline.duration_ns), ("span 1", plain.to * MS), "{about}");
            check(&plain, is_stored, headline, &about);
        }
    }
}

#[test]
fn the_cause_of_a_random_trace_is_the_plain_rules() {
    let mut wrong = Vec::new();
    each(true, |plain, _, headline, about| {
        if headline.cause.unwrap().site.operation != plain.cause().name {
            wrong.push(about.to_owned());
        }
    });
    assert!(wrong.is_empty(), "{} are wrong: {wrong:#?}", wrong.len());
}

#[test]
fn the_longest_wait_of_a_random_trace_is_the_plain_rules_or_is_not_named() {
    let (mut wrong, mut unnamed) = (Vec::new(), [0, 0]);
    each(false, |plain, is_stored, headline, about| {
        let Some(wait) = headline.longest_wait else { return unnamed[usize::from(is_stored)] += 1 };
        let spans = plain.all();
        let longest = spans.iter().map(|span| span.own()).max().unwrap();
        let named = spans.iter().find(|span| span.name == wait.site.operation).unwrap().own();
        if (named, wait.duration_ns / MS) != (longest, longest) {
            wrong.push(format!(
                "{about}: {} is given {} of {named}, not {longest}",
                wait.site.operation,
                wait.duration_ns / MS
            ));
        }
    });
    assert!(wrong.is_empty(), "{} are wrong, {unnamed:?}: {wrong:#?}", wrong.len());
    assert!(unnamed[0] == 0 && unnamed[1] < 60, "of 600 each, these have no wait: {unnamed:?}");
}
