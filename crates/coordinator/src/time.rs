//! The coordinator's clock, and every delay in a collection.

pub(crate) use backtrail_model::time::{Earliest, Instant, Latest, Micros};

pub(crate) const NEVER: Instant = Instant(i64::MAX / 2);
pub(crate) const LONG_AGO: Instant = Instant(i64::MIN / 2);

pub(crate) const fn millis(ms: u64) -> Micros {
    const YEARS_OF_MS: u64 = 1 << 42;
    Micros(if ms < YEARS_OF_MS { ms } else { YEARS_OF_MS } as i64 * 1000)
}

/// The first multiple of `period` after `now`. Coordinators' clocks agree on these, so an agent wakes once for them all.
pub(crate) fn next_beat(now: Instant, period: Micros) -> Instant {
    now - Micros(now.0.rem_euclid(period.0)) + period
}

/// `longest`, halved for as long as it stays above `least`, so that a longer period's beats are a shorter one's too.
pub(crate) fn halved_to(longest: Micros, least: Micros) -> Micros {
    longest / (1 << (longest / least.max(Micros(1))).max(1).ilog2())
}

/// A host that owes an answer for this long is silent. Agents rest up to 100 ms between turns, and TCP takes 200 to
/// 600 ms to repair a loss. It grows when most hosts are slow, since the cause is then here: see `Fleet::patience`.
pub(crate) const SILENCE: Micros = millis(1000);
/// A link that is open can stall for this long, so a revision with time to spare lists no host for less.
pub(crate) const STALL: Micros = millis(2000);
/// A trace that is not sealed this long after its trigger is put to every host, which pins it. With a round's interval
/// (200 ms), a flush (200 ms) and an agent's rest (100 ms), that keeps promise 2 with 0.8 s to spare.
pub(crate) const WALK_LIMIT: Micros = millis(700);
/// The seal's one deadline, from the trigger. Of the promised 10 s, it leaves 3 for a commit across a store's election.
pub(crate) const DEADLINE: Micros = millis(7000);
/// Nothing that has yet to happen is waited for after this, so that the last roll call ends by the deadline.
pub(crate) const LAST_CALL: Micros = DEADLINE.minus(SILENCE).minus(LONGEST_ROUND_INTERVAL);
/// The longest that a trace waits for the next round of roll calls to begin.
pub(crate) const LONGEST_ROUND_INTERVAL: Micros = millis(200);
/// Promised: how soon a flagged trace is readable.
pub(crate) const DELIVERY: Micros = millis(10_000);
/// The history that hosts keep by default.
pub(crate) const HORIZON: Micros = millis(backtrail_wire::link::HORIZON_MS);
pub(crate) const WATCH_EXTRA: Micros = millis(backtrail_wire::link::WATCH_EXTRA_MS);
/// How long later work is watched for, from the round that names a trace.
pub(crate) const WATCH: Micros = Micros(HORIZON.0 + WATCH_EXTRA.0);
