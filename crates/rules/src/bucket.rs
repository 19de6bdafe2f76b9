//! The logarithmic buckets of a sketch. Their numbering is part of the wire format.

/// 256 buckets to each doubling, so a bucket is at most 0.4% wide.
const FINE_BITS: u32 = 8;
/// Far from the threshold, 64 neighbouring buckets are reported as one.
const COARSE_BITS: u32 = 6;
/// A request that seems to take more than a day has a broken timestamp.
pub const LONGEST_NS: u64 = 86_400 * 1_000_000_000;

/// The bucket of a duration of at most [`LONGEST_NS`].
pub fn of(duration_ns: u64) -> u16 {
    let shift = (duration_ns | 1).ilog2().saturating_sub(FINE_BITS);
    ((u64::from(shift) << FINE_BITS) + (duration_ns >> shift)) as u16
}

/// The longest duration in a bucket.
pub fn top_ns(bucket: u16) -> u64 {
    let shift = (u32::from(bucket) >> FINE_BITS).saturating_sub(1);
    ((u64::from(bucket) - (u64::from(shift) << FINE_BITS) + 1) << shift) - 1
}

/// Rounds a report's counts, which are sorted by bucket, so that a sketch stays small at any request rate. Buckets stay
/// exact within half a doubling of the threshold. If the report's own p99 lies elsewhere, they do there too, since that
/// may become the next threshold.
pub fn round(counts: &mut Vec<(u16, u32)>, slow_ns: u64) {
    const NEAR: u16 = 2 << COARSE_BITS;
    if counts.len() <= usize::from(NEAR) / 2 {
        return;
    }
    let threshold = of(slow_ns.min(LONGEST_NS));
    let mut room = counts.iter().map(|&(_, count)| i64::from(count)).sum::<i64>() / 100;
    let own = counts.iter().rev().find(|&&(_, count)| {
        room -= i64::from(count);
        room < 0
    });
    let own =
        own.map(|&(bucket, _)| bucket).filter(|bucket| bucket.abs_diff(threshold) > NEAR / 2).unwrap_or(threshold);
    for (bucket, _) in counts.iter_mut().filter(|(it, _)| it.abs_diff(threshold).min(it.abs_diff(own)) > NEAR) {
        *bucket = (*bucket >> COARSE_BITS << COARSE_BITS | 1 << (COARSE_BITS - 1)).min(of(LONGEST_NS));
    }
    counts.sort_unstable();
    counts.dedup_by(|(bucket, count), (kept, sum)| {
        *sum = sum.saturating_add(if bucket == kept { *count } else { 0 });
        bucket == kept
    });
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use super::*;

    #[test]
    fn buckets_tile_the_durations_and_are_narrow() {
        for bucket in 0..of(LONGEST_NS) {
            let top = top_ns(bucket);
            assert_eq!((of(top), of(top + 1)), (bucket, bucket + 1));
            assert!(top_ns(bucket + 1) - top <= (top / 255).max(1));
        }
    }

    #[test]
    fn rounding_never_carries_a_duration_across_the_threshold() {
        let slow_ns = 10_000_000;
        let mut counts = Vec::from_iter((0..of(4 * slow_ns)).map(|bucket| (bucket, 1)));
        let sides = |counts: &[(u16, u32)]| {
            let on_side = |side| counts.iter().filter(|it| it.0.cmp(&of(slow_ns)) == side).map(|it| it.1).sum::<u32>();
            [Ordering::Less, Ordering::Equal, Ordering::Greater].map(on_side)
        };
        let exact = sides(&counts);
        round(&mut counts, slow_ns);
        assert_eq!((sides(&counts), counts.len() < 600), (exact, true));
    }
}
