//! The time that a span's children account for, which outlives the children that a reduction drops.

use std::cmp::Reverse;

use smallvec::SmallVec;

use crate::name::Name;
use crate::node::{Node, USUAL_NODES, role};

/// A window of time, and how much of it is known to be busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stretch {
    pub from_ns: u64,
    pub to_ns: u64,
    /// At most `to_ns - from_ns`.
    pub busy_ns: u64,
    /// How much more of it may be busy, since windows that overlap do not show whether their children did.
    pub unsure_ns: u64,
}

impl Stretch {
    /// Takes in a stretch that begins no earlier. Time in both windows counts once, so a repeat adds nothing.
    fn join(&mut self, later: Self) {
        let shared_ns = self.to_ns.min(later.to_ns).saturating_sub(later.from_ns);
        let most_ns = self.most_ns().saturating_add(later.most_ns());
        self.busy_ns += later.busy_ns - shared_ns.min(self.busy_ns).min(later.busy_ns);
        self.to_ns = self.to_ns.max(later.to_ns);
        self.set_most(most_ns);
    }

    fn most_ns(self) -> u64 {
        self.busy_ns + self.unsure_ns
    }

    pub fn set_most(&mut self, most_ns: u64) {
        self.unsure_ns = most_ns.min(self.to_ns - self.from_ns).saturating_sub(self.busy_ns);
    }

    /// The part that lies in `parent`, as offsets from the parent's start. The stretch is on the clock of `host`.
    fn within(self, host: &Name, parent: &Node) -> Self {
        let length_ns = self.to_ns - self.from_ns;
        let mut from = i128::from(self.from_ns) - i128::from(parent.start_unix_ns);
        if *host != parent.host {
            // The clocks may differ, so the stretch is moved as little as it takes to lie inside the parent.
            from = from.clamp(0, parent.duration_ns.saturating_sub(length_ns).into());
        }
        let clip = |offset: i128| offset.clamp(0, parent.duration_ns.into()) as u64;
        let (from_ns, to_ns) = (clip(from), clip(from + i128::from(length_ns)));
        let busy_ns = self.busy_ns.saturating_sub(length_ns - (to_ns - from_ns));
        let mut part = Self { from_ns, to_ns, busy_ns, unsure_ns: 0 };
        part.set_most(self.most_ns());
        part
    }
}

/// A stretch in which children of one span ran on one host.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cover {
    pub parent: u64,
    pub host: Name,
    pub stretch: Stretch,
    /// One of the children is a visit, which the parent called.
    pub has_callee: bool,
}

impl Cover {
    pub fn of(child: &Node) -> Self {
        let has_callee = child.is(role::TOP);
        Self { parent: child.parent, host: child.host.clone(), stretch: stretch_of(child), has_callee }
    }

    fn is_beside(&self, other: &Self) -> bool {
        self.parent == other.parent && self.host == other.host
    }

    fn join(&mut self, later: &Self) {
        self.stretch.join(later.stretch);
        self.has_callee |= later.has_callee;
    }
}

fn stretch_of(child: &Node) -> Stretch {
    let (from_ns, to_ns) = (child.start_unix_ns, child.end_unix_ns());
    Stretch { from_ns, to_ns, busy_ns: to_ns - from_ns, unsure_ns: 0 }
}

/// Sorts the covers, and joins those that overlap.
pub fn tidy(covers: &mut Vec<Cover>) {
    covers.sort();
    covers.dedup_by(|later, kept| {
        let overlaps = kept.is_beside(later) && later.stretch.from_ns <= kept.stretch.to_ns;
        if overlaps {
            kept.join(later);
        }
        overlaps
    });
}

/// The places of a span's covers among tidy ones.
pub fn under(covers: &[Cover], id: u64) -> std::ops::Range<usize> {
    let first = covers.partition_point(|cover| cover.parent < id);
    first..first + covers[first..].iter().take_while(|cover| cover.parent == id).count()
}

/// The parent's duration, less the time that its children and covers account for.
pub fn own_ns(parent: &Node, children: &[Node], covers: &[Cover]) -> u64 {
    parent.duration_ns - sum_joined(parent, children, covers, |stretch| stretch.busy_ns)
}

/// The same, less also the time that they may account for.
pub fn least_own_ns(parent: &Node, children: &[Node], covers: &[Cover]) -> u64 {
    parent.duration_ns - sum_joined(parent, children, covers, Stretch::most_ns)
}

/// Adds up a measure of the stretches that the children and covers take inside the parent, once those that overlap are joined.
#[inline]
fn sum_joined(parent: &Node, children: &[Node], covers: &[Cover], measure: impl Fn(Stretch) -> u64) -> u64 {
    let mut stretches = SmallVec::<[Stretch; USUAL_NODES]>::new();
    for child in children.iter().filter(|child| child.is_awaited()) {
        stretches.push(stretch_of(child).within(&child.host, parent));
    }
    for cover in covers {
        stretches.push(cover.stretch.within(&cover.host, parent));
    }
    stretches.sort_unstable();
    let Some((&(mut open), later)) = stretches.split_first() else { return 0 };
    let mut sum = 0;
    for &next in later {
        if next.from_ns < open.to_ns {
            open.join(next);
        } else {
            sum += measure(std::mem::replace(&mut open, next));
        }
    }
    sum + measure(open)
}

/// Leaves each parent at most `most` tidy covers a host, by joining those with the shortest pauses between them.
pub fn coarsen(covers: &mut Vec<Cover>, most: usize) {
    if covers.chunk_by(Cover::is_beside).all(|group| group.len() <= most) {
        return;
    }
    let mut coarse: Vec<Cover> = Vec::new();
    for group in covers.chunk_by(Cover::is_beside) {
        let mut cuts: Vec<usize> = (1..group.len()).collect();
        // Cuts at equal pauses are spread out, since a child that later begins in a window may hide all that is in it.
        let pause_ns = |place: usize| group[place].stretch.from_ns - group[place - 1].stretch.to_ns;
        cuts.sort_by_key(|&place| Reverse((pause_ns(place), place.trailing_zeros())));
        cuts.truncate(most - 1);
        for (place, cover) in group.iter().enumerate() {
            match coarse.last_mut() {
                Some(last) if place != 0 && !cuts.contains(&place) => last.join(cover),
                _ => coarse.push(cover.clone()),
            }
        }
    }
    *covers = coarse;
}

/// Keeps the covers of the busiest parents, up to `most` covers, and for each other parent tells `lose` whether it
/// had a callee, and its busy time.
pub fn limit(covers: &mut Vec<Cover>, most: usize, mut lose: impl FnMut(bool, u64)) {
    if covers.len() <= most {
        return;
    }
    let busy_ns = |group: &[Cover]| group.iter().fold(0u64, |sum, cover| sum.saturating_add(cover.stretch.most_ns()));
    let mut groups: Vec<&[Cover]> = covers.chunk_by(|a, b| a.parent == b.parent).collect();
    groups.sort_by_cached_key(|group| Reverse(busy_ns(group)));
    let mut kept = Vec::new();
    for group in groups {
        if kept.len() + group.len() <= most {
            kept.extend_from_slice(group);
        } else {
            lose(group.iter().any(|cover| cover.has_callee), busy_ns(group));
        }
    }
    kept.sort();
    *covers = kept;
}
