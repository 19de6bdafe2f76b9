//! Counts the revisions that expire before forwarding has read them.
//!
//! The store says nothing of a commit that has expired. So a backlog is counted ahead of the forwarder, a page of
//! commits at a time, and what the forwarder does not meet in a page is what expired.

use std::collections::VecDeque;

#[derive(Debug)]
struct Page {
    /// It covers the positions after the first of these, up to the second.
    after: u64,
    last_position: u64,
    unread_revisions: u64,
}

#[derive(Debug)]
pub(super) struct Backlog {
    pages: VecDeque<Page>,
    /// The last positions that the forwarder has read, that it has fetched, and that the pages cover.
    read_through: u64,
    fetched_through: u64,
    counted_through: u64,
}

impl Backlog {
    pub fn new(cursor: u64) -> Self {
        Self { pages: VecDeque::new(), read_through: cursor, fetched_through: cursor, counted_through: cursor }
    }

    pub fn read_through(&self) -> u64 {
        self.read_through
    }

    pub fn counted_through(&self) -> u64 {
        self.counted_through
    }

    /// Takes the positions of some commits, in order, with the number of revisions in each.
    pub fn count(&mut self, commits: impl Iterator<Item = (u64, u64)>) {
        let after = self.counted_through;
        let new = commits.filter(|&(position, _)| position > after);
        if let Some((last_position, unread_revisions)) = new.reduce(|(_, sum), (position, more)| (position, sum + more))
        {
            self.pages.push_back(Page { after, last_position, unread_revisions });
            self.counted_through = last_position;
        }
    }

    /// The same for the commits that the forwarder is about to read.
    pub fn fetch(&mut self, commits: impl Iterator<Item = (u64, u64)> + Clone) {
        self.fetched_through = commits.clone().last().map_or(self.read_through, |(position, _)| position);
        self.count(commits);
    }

    /// The commits up to this position are gone. Returns their revisions, but for pages that the forwarder is reading.
    pub fn expire_through(&mut self, position: u64) -> u64 {
        let (is_reading, mut expired) = (self.read_through < self.fetched_through, 0);
        self.pages.retain(|page| {
            let is_kept = page.last_position > position || (is_reading && page.after < self.fetched_through);
            expired += if is_kept { 0 } else { page.unread_revisions };
            is_kept
        });
        expired
    }

    /// The forwarder has read a commit. Returns how many revisions expired before it.
    pub fn read(&mut self, position: u64, revisions: u64) -> u64 {
        let mut expired = self.close_pages_through(position - 1);
        if let Some(page) = self.pages.front_mut().filter(|page| page.after < position) {
            page.unread_revisions = page.unread_revisions.saturating_sub(revisions);
        }
        expired += self.close_pages_through(position);
        self.read_through = position;
        expired
    }

    /// The forwarder will read no more commits up to this position. Returns the revisions that it never met.
    fn close_pages_through(&mut self, position: u64) -> u64 {
        let closed = std::iter::from_fn(|| self.pages.pop_front_if(|page| page.last_position <= position));
        closed.map(|page| page.unread_revisions).sum()
    }
}

#[test]
fn only_the_revisions_that_were_never_read_count_as_expired() {
    let mut backlog = Backlog::new(1);
    backlog.count([(1, 100), (2, 1), (3, 2)].into_iter());
    backlog.count([(4, 4), (6, 8), (7, 16)].into_iter());
    assert_eq!([backlog.read(2, 1), backlog.read(6, 8), backlog.read(7, 16), backlog.read(9, 32)], [0, 2, 4, 0]);
}
