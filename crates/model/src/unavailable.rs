//! The error of every call to the store.

use serde::{Deserialize, Serialize};

/// The answer cannot be known now. The text says why, to an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);
