//! A queue of numbered entries, in pages.
//!
//! The indexes grow to tens of megabytes as traffic rises. One block of memory would be copied at each step, into
//! pages that are slow to touch for the first time, just when the agent is busiest.

use std::collections::VecDeque;
use std::ops::Range;

const PAGE: usize = 1_024;

#[derive(Debug, Default)]
pub struct Queue<T> {
    /// The first holds the entry numbered `numbers.start`.
    pages: VecDeque<Box<[T; PAGE]>>,
    numbers: Range<u64>,
}

impl<T: Copy + Default> Queue<T> {
    pub fn starting_at(first: u64) -> Self {
        Self { pages: VecDeque::new(), numbers: first..first }
    }

    #[inline]
    pub fn numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    #[inline]
    fn page_of(&self, number: u64) -> usize {
        (number / PAGE as u64 - self.numbers.start / PAGE as u64) as usize
    }

    /// The number must be one of [`Queue::numbers`].
    #[inline]
    pub fn get(&self, number: u64) -> &T {
        debug_assert!(self.numbers.contains(&number));
        &self.pages[self.page_of(number)][number as usize % PAGE]
    }

    #[inline]
    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        let page = self.numbers.contains(&number).then(|| self.page_of(number))?;
        Some(&mut self.pages[page][number as usize % PAGE])
    }

    #[inline]
    pub fn push(&mut self, entry: T) {
        self.extend([entry].into_iter());
    }

    #[inline]
    pub fn extend(&mut self, mut entries: impl ExactSizeIterator<Item = T>) {
        while entries.len() > 0 {
            let page = self.page_of(self.numbers.end);
            if page == self.pages.len() {
                self.add_page();
            }
            let places = self.pages[page][self.numbers.end as usize % PAGE..].iter_mut();
            self.numbers.end = places.zip(&mut entries).fold(self.numbers.end, |end, (place, entry)| {
                *place = entry;
                end + 1
            });
        }
    }

    #[cold]
    fn add_page(&mut self) {
        self.pages.push_back(Box::new([T::default(); PAGE]));
    }

    pub fn forget_before(&mut self, first: u64) {
        self.pages.drain(..self.page_of(first));
        self.numbers.start = first;
    }
}
