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

/// The bucket in which to report a duration. Only those near the threshold decide where it goes next, so the rest
/// are rounded, and a sketch stays small at any request rate.
pub fn reported(duration_ns: u64, slow_ns: Option<u64>) -> u16 {
    let bucket = of(duration_ns);
    match slow_ns {
        Some(slow_ns) if bucket.abs_diff(of(slow_ns.min(LONGEST_NS))) > 2 << COARSE_BITS => {
            (bucket >> COARSE_BITS << COARSE_BITS | 1 << (COARSE_BITS - 1)).min(of(LONGEST_NS))
        }
        _ => bucket,
    }
}

#[cfg(test)]
mod tests {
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
        for duration_ns in (0..40_000_000).step_by(9_973) {
            assert_eq!(reported(duration_ns, Some(slow_ns)).cmp(&of(slow_ns)), of(duration_ns).cmp(&of(slow_ns)));
        }
    }
}
