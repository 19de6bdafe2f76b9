//! Load, faults and checking for Backtrail.

pub mod content;
pub mod random;
