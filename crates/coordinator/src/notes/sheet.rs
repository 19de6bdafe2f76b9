//! A narrowed round's *sheet*: which of its traces each host is asked about.
//!
//! A *place* is a trace's position among all that the round asks about, which are in order of class.

use backtrail_model::{Class, Fingerprint, Rank};
use backtrail_wire::fingerprints::Fingerprints;

use super::Candidate;
use crate::ids::HostIndex;
use crate::time::Instant;

type ByClass = [Fingerprints; Class::ALL.len()];

/// A sheet that rests on hosts' histories serves only a host that has had this version of the slots recalled since before that time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Basis {
    pub version: u64,
    pub since: Instant,
}

#[derive(Debug)]
pub(crate) struct Sheet {
    pub basis: Option<Basis>,
    /// The holds that every host is sent.
    pub broad_held: [Fingerprints; Rank::ALL.len()],
    /// By place.
    fingerprints: Vec<Fingerprint>,
    /// The first place of each class, and then the end.
    class_starts: [u32; Class::ALL.len() + 1],
    /// The places of the traces that every host is asked about, and those traces.
    broad_places: Vec<u32>,
    pub broad: ByClass,
    /// Where each host's places begin in `noted_places`, and then the end.
    host_starts: Vec<u32>,
    noted_places: Vec<u32>,
}

impl Sheet {
    /// `found` has a host above a place, for each note.
    pub(super) fn new(asked: &[Candidate], broad_places: Vec<u32>, mut found: Vec<u64>) -> Self {
        found.sort_unstable();
        found.dedup();
        let mut host_starts = Vec::new();
        for (at, pair) in (0..).zip(&found) {
            host_starts.resize((pair >> 32) as usize + 1, at);
        }
        host_starts.push(found.len() as u32);
        let mut sheet = Self {
            basis: None,
            broad_held: Default::default(),
            fingerprints: asked.iter().map(|it| it.fingerprint).collect(),
            class_starts: std::array::from_fn(|class| {
                asked.partition_point(|it| (it.rank.class() as usize) < class) as u32
            }),
            broad_places,
            broad: ByClass::default(),
            host_starts,
            noted_places: found.iter().map(|&pair| pair as u32).collect(),
        };
        sheet.broad = sheet.batches(&sheet.broad_places);
        sheet
    }

    fn fingerprint(&self, place: u32) -> Fingerprint {
        self.fingerprints[place as usize]
    }

    /// The places that the host had noted when the round began, in order.
    pub(crate) fn noted_by(&self, host: HostIndex) -> &[u32] {
        match self.host_starts.get(host as usize..) {
            Some(&[start, end, ..]) => &self.noted_places[start as usize..end as usize],
            _ => &[],
        }
    }

    /// The traces at these places, which are in order.
    pub(crate) fn batches(&self, places: &[u32]) -> ByClass {
        let bounds = self.class_starts.map(|start| places.partition_point(|&place| place < start));
        std::array::from_fn(|class| {
            let places = places[bounds[class]..bounds[class + 1]].iter();
            Fingerprints::packed(&Vec::from_iter(places.map(|&place| self.fingerprint(place))))
        })
    }

    /// Turns a position in the host's own call into the round's. Standing traces follow the others in both.
    pub(crate) fn widen(&self, host: HostIndex, position: u32) -> u32 {
        let (broad, noted, position) = (&self.broad_places, self.noted_by(host), position as usize);
        let standing = || (position - broad.len() - noted.len() + self.fingerprints.len()) as u32;
        broad.get(position).or_else(|| noted.get(position - broad.len())).copied().unwrap_or_else(standing)
    }

    /// The traces that only their own hosts are asked about, with their places.
    pub(super) fn narrowed(&self) -> impl Iterator<Item = (u32, Fingerprint)> {
        let all = (0..).zip(self.fingerprints.iter().copied());
        all.filter(|(place, _)| self.broad_places.binary_search(place).is_err())
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.fingerprints[..]) + size_of_val(&self.host_starts[..]) + size_of_val(&self.noted_places[..])
    }
}
