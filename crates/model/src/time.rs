//! Time on one process's monotonic clock, for state machines that are given the time and read no clock.
//!
//! The standard library's types do not serve: its `Instant` cannot be made or stored, and hosts report moments from
//! before the clock began, which takes a sign.

use std::ops::{Add, AddAssign, Div, Mul, Rem, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds since the clock began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub i64);

/// A length of time, which may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Micros(pub i64);

/// An early bound: the event was at this instant or later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Earliest(pub Instant);

/// A late bound: the event was at this instant or earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Latest(pub Instant);

impl Instant {
    pub const MIN: Self = Self(i64::MIN);
    pub const MAX: Self = Self(i64::MAX);
    /// When the clock began.
    pub const START: Self = Self(0);
}

impl Micros {
    pub const ZERO: Self = Self(0);

    /// `self * factor`, for constants.
    pub const fn times(self, factor: i64) -> Self {
        Self(self.0 * factor)
    }

    /// `self / divisor`, for constants.
    pub const fn over(self, divisor: i64) -> Self {
        Self(self.0 / divisor)
    }

    /// `self - other`, for constants.
    pub const fn minus(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl From<Duration> for Micros {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros() as i64)
    }
}

impl Earliest {
    pub fn instant(self) -> Instant {
        self.0
    }
}

impl Latest {
    pub fn instant(self) -> Instant {
        self.0
    }
}

macro_rules! operators {
    ($($trait:ident::$method:ident($left:ident: $lefts:ty, $right:ident: $rights:ty) -> $output:ident $value:expr;)*) => {$(
        impl $trait<$rights> for $lefts {
            type Output = $output;

            #[inline]
            fn $method(self, $right: $rights) -> $output {
                let $left = self;
                $output($value)
            }
        }
    )*};
}

operators! {
    Add::add(at: Instant, length: Micros) -> Instant at.0 + length.0;
    Sub::sub(at: Instant, length: Micros) -> Instant at.0 - length.0;
    Sub::sub(later: Instant, earlier: Instant) -> Micros later.0 - earlier.0;
    Sub::sub(bound: Earliest, length: Micros) -> Earliest bound.0 - length;
    Add::add(one: Micros, other: Micros) -> Micros one.0 + other.0;
    Sub::sub(one: Micros, other: Micros) -> Micros one.0 - other.0;
    Mul::mul(length: Micros, factor: i64) -> Micros length.0 * factor;
    Mul::mul(factor: i64, length: Micros) -> Micros length.0 * factor;
    Div::div(length: Micros, divisor: i64) -> Micros length.0 / divisor;
    Rem::rem(length: Micros, period: Micros) -> Micros length.0 % period.0;
}

impl Div for Micros {
    type Output = i64;

    #[inline]
    fn div(self, unit: Self) -> i64 {
        self.0 / unit.0
    }
}

impl AddAssign<Micros> for Instant {
    #[inline]
    fn add_assign(&mut self, length: Micros) {
        self.0 += length.0;
    }
}
