//! The lab's random numbers. They are spelled out here, so that a seed gives the same traffic in every release.

/// SplitMix64.
#[derive(Clone, Debug)]
pub struct Random(u64);

/// Mixes two numbers into a well-spread third.
#[inline]
pub fn mix(a: u64, b: u64) -> u64 {
    Random(a ^ b.wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(29)).bits()
}

impl Random {
    #[inline]
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ z >> 31
    }

    /// Uniform in `0..limit`.
    #[inline]
    pub fn below(&mut self, limit: u32) -> u32 {
        (((self.bits() >> 32) * u64::from(limit)) >> 32) as u32
    }

    /// Uniform in `(0, 1]`.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        ((self.bits() >> 11) + 1) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() <= probability
    }

    /// A heavy tail with a mean of one: at least a half, and above `x` with probability `1 / (2x)²`.
    #[inline]
    pub fn heavy(&mut self) -> f64 {
        0.5 / self.unit().sqrt()
    }
}
