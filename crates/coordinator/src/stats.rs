//! What a coordinator counts.

/// Cumulative counts, and present levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub offers: u64,
    pub pieces: u64,
    pub record_bytes: u64,
    /// Traces put on a roll call, and those of them put to the whole fleet.
    pub rolled: u64,
    pub rolled_fleet: u64,
    /// Committed revisions.
    pub complete: u64,
    pub unverified: u64,
    pub partial: u64,
    pub later_revisions: u64,
    pub conflicts: u64,
    pub chunks: u64,
    /// Offers and traces refused here, by class. Agents refuse more themselves, and the ledger counts both.
    pub refused: [u64; 3],
    pub traces: u64,
    /// Traces that wait for the collection tier, not for their request or a silent host.
    pub backlog: u64,
    /// Young traces whose pieces are on their way.
    pub pulling: u64,
    /// Stored traces for which a later revision is being worked on.
    pub late_work: u64,
    pub held_bytes: u64,
    pub links: u64,
    pub is_shedding: bool,
    /// Out of 65,536 of its traces, those that agents are asked to offer elsewhere.
    pub passed_on: u16,
    /// The median time that hosts have lately taken to answer.
    pub round_trip_us: u64,
}

impl Stats {
    /// Takes every figure that a part keeps from the sum of the parts'.
    pub(crate) fn sum_up<'a>(&mut self, parts: impl Iterator<Item = &'a Self> + Clone) {
        macro_rules! sum {
            ($($field:ident),*) => { $(self.$field = parts.clone().map(|part| part.$field).sum();)* };
        }
        sum!(offers, rolled, rolled_fleet, complete, unverified, partial, later_revisions, conflicts, chunks);
        sum!(traces, backlog, pulling, late_work, held_bytes);
        self.refused = std::array::from_fn(|class| parts.clone().map(|part| part.refused[class]).sum());
    }
}
