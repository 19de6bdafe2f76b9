//! Wrappers that make a clone of the fleet's state cheap, so that each part can decide on a *snapshot* of its own.

use std::collections::VecDeque;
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

/// A queue of thousands of values, of which only a few change between snapshots. A clone shares them by the chunk.
#[derive(Clone, Debug)]
pub(crate) struct Log<T> {
    /// All but the last are full.
    chunks: VecDeque<Cow<Vec<Cow<T>>>>,
    /// So many of the first chunk's values have left the queue.
    popped: usize,
    len: usize,
}

const CHUNK: usize = 32;

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { chunks: VecDeque::new(), popped: 0, len: 0 }
    }
}

impl<T: Clone> Log<T> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, place: usize) -> Option<&T> {
        let place = (place < self.len).then(|| self.popped + place)?;
        Some(&self.chunks[place / CHUNK][place % CHUNK])
    }

    pub(crate) fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        let place = (place < self.len).then(|| self.popped + place)?;
        Some(&mut self.chunks[place / CHUNK][place % CHUNK])
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator {
        (0..self.len).map(|place| self.get(place).expect("the place is in the queue"))
    }

    /// As for a slice.
    pub(crate) fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let full = self.chunks.partition_point(|chunk| chunk.last().is_some_and(|last| is_before(last)));
        let rest = self.chunks.get(full).map_or(0, |chunk| chunk.partition_point(|value| is_before(value)));
        (full * CHUNK + rest).saturating_sub(self.popped).min(self.len)
    }

    pub(crate) fn push_back(&mut self, value: T) {
        match self.chunks.back_mut().filter(|chunk| chunk.len() < CHUNK) {
            Some(chunk) => chunk.push(value.into()),
            None => self.chunks.push_back(vec![value.into()].into()),
        }
        self.len += 1;
    }

    pub(crate) fn pop_front(&mut self) {
        self.len = self.len.checked_sub(1).expect("the queue has a value");
        self.popped = (self.popped + 1) % CHUNK;
        self.chunks.pop_front_if(|_| self.popped == 0);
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

#[test]
fn a_log_is_a_queue_whose_snapshots_stay_as_they_were() {
    let (mut log, mut model) = (Log::default(), VecDeque::new());
    for step in 0..600 {
        let (snapshot, former) = (log.clone(), model.clone());
        if step < 300 || step % 7 == 0 {
            log.push_back(2 * step);
            model.push_back(2 * step);
        }
        if (step % 3 == 2 || step >= 300) && !model.is_empty() {
            log.pop_front();
            model.pop_front();
        }
        log.get_mut(step % 50).into_iter().chain(model.get_mut(step % 50)).for_each(|value| *value |= 1);
        assert!(log.iter().eq(&model) && snapshot.iter().eq(&former), "step {step}");
        for bound in (0..1300).step_by(37) {
            assert_eq!(log.partition_point(|&it| it < bound), model.partition_point(|&it| it < bound));
        }
    }
}
