//! The coordinator's clock, and every delay in a collection.

/// Microseconds on a monotonic clock. It is signed because hosts report moments from before the clock began.
pub(crate) type Time = i64;

pub(crate) const NEVER: Time = Time::MAX / 2;
pub(crate) const LONG_AGO: Time = Time::MIN / 2;

pub(crate) const fn millis(ms: u64) -> Time {
    const YEARS_OF_MS: u64 = 1 << 42;
    (if ms < YEARS_OF_MS { ms } else { YEARS_OF_MS }) as Time * 1000
}

/// The first multiple of `period` after `now`. Coordinators' clocks agree on these, so an agent wakes once for them all.
pub(crate) const fn next_beat(now: Time, period: Time) -> Time {
    now - now.rem_euclid(period) + period
}

/// `longest`, halved for as long as it stays above `least`, so that a longer period's beats are a shorter one's too.
pub(crate) fn halved_to(longest: Time, least: Time) -> Time {
    longest >> (longest / least.max(1)).max(1).ilog2()
}

/// A host that owes an answer for this long is silent, and the walk goes on without it.
pub(crate) const SILENCE: Time = millis(300);
/// A congested link is seldom silent for this long.
pub(crate) const PAUSE: Time = millis(1000);
/// A trace with a running visit or a silent host is put on a roll call this long after its trigger.
pub(crate) const WALK_LIMIT: Time = millis(700);
/// Likewise one whose hosts answer, and still owe pieces. It leaves time for the roll call to pin within 2 s.
pub(crate) const SLOW_WALK_LIMIT: Time = millis(1000);
/// After this process has stalled, no host is blamed for this long.
pub(crate) const GRACE: Time = millis(1000);
/// A trace should be pinned by then.
pub(crate) const PIN_LIMIT: Time = millis(2000);
/// The least time between the roll calls for a trace that is still running.
pub(crate) const ROLL_AGAIN: Time = millis(500);
/// A seal waits this long, from when it fell silent, for a host that could have received a call.
pub(crate) const PATIENCE_UNNAMED: Time = millis(4000);
/// Likewise for a host that the evidence names.
pub(crate) const PATIENCE_NAMED: Time = millis(6000);
/// Nothing that has yet to happen is waited for after this. The hosts in doubt are asked once more.
pub(crate) const LAST_CALL: Time = millis(6400);
/// Hosts that have long been silent are not waited for after this, which leaves time for a store failover.
pub(crate) const DEADLINE: Time = millis(7000);
/// A live host's link can stall for two seconds on a lossy network, so a shorter silence is no evidence.
pub(crate) const STALL: Time = millis(2100);
/// A host that may only have stalled is not waited for after this, which leaves time for a commit.
pub(crate) const LAST_MOMENT: Time = millis(9300);
/// A seal after this may be committed too late.
pub(crate) const LAST_SEAL: Time = millis(9700);
/// A trace should be readable by then.
pub(crate) const PROMISE: Time = millis(10_000);
/// A host that answers pings but not an ask is given up on after this long.
pub(crate) const ANSWER_LIMIT: Time = millis(30_000);
