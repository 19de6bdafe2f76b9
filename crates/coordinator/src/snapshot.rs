//! Wrappers that make a clone of the fleet's state cheap, so that each part can decide on a *snapshot* of its own.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

/// Copy-on-write: a value that snapshots share, until the original changes it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cow<T>(Arc<T>);

impl<T> From<T> for Cow<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T> Deref for Cow<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for Cow<T> {
    fn deref_mut(&mut self) -> &mut T {
        Arc::make_mut(&mut self.0)
    }
}

/// A value that no part reads, and that snapshots leave out. Using it in a snapshot panics. It cannot go inside a [`Cow`].
#[derive(Debug)]
pub(crate) struct Private<T>(Option<T>);

impl<T> From<T> for Private<T> {
    fn from(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T: Default> Default for Private<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T> Clone for Private<T> {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl<T> Deref for Private<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("snapshots leave it out")
    }
}

impl<T> DerefMut for Private<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("snapshots leave it out")
    }
}
