//! Runs: the files of the term index, each of which says which of its segments hold a term.
//!
//! A *posting* is the number `fingerprint * segments + ordinal`, where the fingerprint is the top of a term's hash and
//! the ordinal is a segment's place in the run's table. Postings are sorted and cut into buckets by their top bits, so a
//! lookup is two small reads however large the run is.
//!
//! ```text
//! file    buckets, the offset of each and of their end: u64 LE, the table, its length: u32 LE, "BTR", version: u8
//! bucket  each posting as a varint of its distance from the one before
//! ```
//!
//! Each bucket and the table is followed by its checksum, as a segment's parts are.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use backtrail_model::proto::{read_varint, write_varint};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::segment::{CHECKSUM_LEN, Commits, append_part, read_part};

const MAGIC: [u8; 4] = *b"BTR\x02";
pub(super) const EXTENSION: &str = "run";
/// A search scans `postings / 2^38` segments in vain: about two in four billion traces of 160 unique terms each.
const FINGERPRINT_BITS: u32 = 38;
const POSTINGS_PER_BUCKET: u64 = 1024;

/// A fingerprint and an ordinal.
type Posting = (u64, usize);

#[derive(Debug, Serialize, Deserialize)]
struct Table {
    /// In order of position.
    segments: Vec<Commits>,
    postings: u64,
    bucket_bits: u32,
    longest_bucket: usize,
    offsets_at: u64,
}

#[derive(Debug)]
pub(super) struct Run {
    path: PathBuf,
    table: Table,
    is_retired: AtomicBool,
    /// When it was made or opened.
    pub since: Instant,
}

fn fingerprint(hash: u64) -> u64 {
    hash >> (u64::BITS - FINGERPRINT_BITS)
}

impl Table {
    fn bucket_of(&self, fingerprint: u64) -> u64 {
        fingerprint >> (FINGERPRINT_BITS - self.bucket_bits)
    }
}

impl Run {
    /// A run of one segment, which has the terms with these hashes.
    pub fn of_segment(dir: &Path, segment: Commits, hashes: impl IntoIterator<Item = u64>) -> io::Result<Self> {
        let mut fingerprints: Vec<u64> = hashes.into_iter().map(fingerprint).collect();
        fingerprints.sort_unstable();
        let count = fingerprints.len() as u64;
        Self::write(dir, vec![segment], count, fingerprints.into_iter().map(|fingerprint| Ok((fingerprint, 0))))
    }

    /// For a run of one segment: each fingerprint's distance from the one before, which is short as a varint.
    pub fn export(&self) -> io::Result<Vec<u64>> {
        let mut previous = 0;
        let distance = |(fingerprint, _): Posting| fingerprint - std::mem::replace(&mut previous, fingerprint);
        Ok(self.postings()?.collect::<io::Result<Vec<_>>>()?.into_iter().map(distance).collect())
    }

    /// The hashes for [`Self::of_segment`] to copy a run from its [`Self::export`].
    pub fn import(mut distances: Vec<u64>) -> Vec<u64> {
        let mut fingerprint = 0_u64;
        for distance in &mut distances {
            fingerprint = fingerprint.wrapping_add(*distance);
            *distance = fingerprint << (u64::BITS - FINGERPRINT_BITS);
        }
        distances
    }

    /// One run with the postings of all these. It holds a bucket of each in memory.
    pub fn merge(dir: &Path, runs: &[Arc<Self>]) -> io::Result<Self> {
        let mut segments: Vec<Commits> = runs.iter().flat_map(|run| run.segments()).copied().collect();
        segments.sort_unstable();
        segments.dedup();
        let mut inputs = Vec::new();
        for run in runs {
            let place = |segment: &Commits| segments.partition_point(|other| other < segment);
            let ordinals: Vec<usize> = run.segments().iter().map(place).collect();
            let renumber = move |(fingerprint, ordinal): Posting| (fingerprint, ordinals[ordinal]);
            inputs.push(run.postings()?.map(move |posting| posting.map(&renumber)));
        }
        let mut heads = BinaryHeap::new();
        for (place, input) in inputs.iter_mut().enumerate() {
            heads.extend(input.next().transpose()?.map(|posting| Reverse((posting, place))));
        }
        let merged = std::iter::from_fn(|| {
            let mut head = heads.peek_mut()?;
            let Reverse((least, place)) = *head;
            match inputs[place].next() {
                Some(Ok(next)) => *head = Reverse((next, place)),
                Some(Err(error)) => return Some(Err(error)),
                None => drop(std::collections::binary_heap::PeekMut::pop(head)),
            }
            Some(Ok(least))
        });
        Self::write(dir, segments, runs.iter().map(|run| run.table.postings).sum(), merged)
    }

    /// Writes `count` sorted postings. The file is not synced: what a crash damages is made again.
    fn write(
        dir: &Path,
        segments: Vec<Commits>,
        count: u64,
        postings: impl Iterator<Item = io::Result<Posting>>,
    ) -> io::Result<Self> {
        let name = xxh3_64(&postcard::to_stdvec(&(&segments, std::time::SystemTime::now())).map_err(io::Error::other)?);
        let bucket_bits = (count / POSTINGS_PER_BUCKET).next_power_of_two().ilog2();
        let table = Table { segments, postings: count, bucket_bits, longest_bucket: 0, offsets_at: 0 };
        // It counts as retired until it is whole, so that a failure removes the file.
        let mut run = Self {
            path: dir.join(format!("{name:016x}.{EXTENSION}")),
            table,
            is_retired: true.into(),
            since: Instant::now(),
        };
        let (mut file, table) = (BufWriter::with_capacity(1 << 20, File::create(&run.path)?), &mut run.table);

        let (mut postings, mut offsets) = (postings.peekable(), vec![0u64]);
        let (mut bucket, mut part) = (Vec::new(), Vec::new());
        for number in 0..1 << bucket_bits {
            let belongs = |next: &io::Result<Posting>| !matches!(next, Ok(next) if table.bucket_of(next.0) > number);
            let mut previous = 0;
            while let Some((fingerprint, ordinal)) = postings.next_if(belongs).transpose()? {
                let posting = fingerprint * table.segments.len() as u64 + ordinal as u64;
                write_varint(&mut bucket, posting - std::mem::replace(&mut previous, posting));
            }
            append_part(&mut part, [&bucket]);
            file.write_all(&part)?;
            table.longest_bucket = table.longest_bucket.max(bucket.len());
            table.offsets_at += part.len() as u64;
            offsets.push(table.offsets_at);
            bucket.clear();
            part.clear();
        }
        offsets.iter().try_for_each(|offset| file.write_all(&offset.to_le_bytes()))?;
        let encoded = postcard::to_stdvec(table).map_err(io::Error::other)?;
        append_part(&mut part, [&encoded]);
        file.write_all(&[&part[..], &(encoded.len() as u32).to_le_bytes(), &MAGIC].concat())?;
        file.flush()?;
        run.is_retired = false.into();
        Ok(run)
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let (file, mut suffix) = (File::open(&path)?, [[0; 4]; 2]);
        let suffix_at = file.metadata()?.len().checked_sub(size_of_val(&suffix) as u64).ok_or(InvalidData)?;
        file.read_exact_at(suffix.as_flattened_mut(), suffix_at)?;
        let len = u32::from_le_bytes(suffix[0]) as usize;
        let table_at = suffix_at.checked_sub((len + CHECKSUM_LEN) as u64).filter(|_| suffix[1] == MAGIC);
        let table = postcard::from_bytes(read_part(&file, &mut table_at.ok_or(InvalidData)?, len, &mut Vec::new())?);
        Ok(Self { path, table: table.map_err(|_| InvalidData)?, is_retired: false.into(), since: Instant::now() })
    }

    /// The size of its file, but for the table.
    pub fn bytes(&self) -> u64 {
        self.table.offsets_at + (8 << self.table.bucket_bits)
    }

    pub fn segments(&self) -> &[Commits] {
        &self.table.segments
    }

    /// For each of its segments, whether it may hold a term with one of these hashes.
    pub fn may_hold(&self, hashes: &[u64]) -> io::Result<Vec<bool>> {
        let (file, mut holders) = (self.checked(File::open(&self.path))?, vec![false; self.segments().len()]);
        for wanted in hashes.iter().copied().map(fingerprint) {
            let postings = self.checked(self.bucket(&file, self.table.bucket_of(wanted)))?;
            postings.into_iter().filter(|&(found, _)| found == wanted).for_each(|(_, ordinal)| holders[ordinal] = true);
        }
        Ok(holders)
    }

    fn postings(&self) -> io::Result<impl Iterator<Item = io::Result<Posting>>> {
        let file = self.checked(File::open(&self.path))?;
        let buckets = (0..1 << self.table.bucket_bits).map(move |number| self.checked(self.bucket(&file, number)));
        Ok(buckets.flat_map(|bucket| {
            let (postings, error) = bucket.map_or_else(|error| (Vec::new(), Some(error)), |postings| (postings, None));
            postings.into_iter().map(Ok).chain(error.map(Err))
        }))
    }

    fn bucket(&self, file: &File, number: u64) -> io::Result<Vec<Posting>> {
        let (mut offsets, mut buffer) = ([[0; 8]; 2], Vec::new());
        file.read_exact_at(offsets.as_flattened_mut(), self.table.offsets_at + number * 8)?;
        let [mut start, end] = offsets.map(u64::from_le_bytes);
        let len = end.checked_sub(start).and_then(|len| (len as usize).checked_sub(CHECKSUM_LEN));
        let len = len.filter(|&len| len <= self.table.longest_bucket && end <= self.table.offsets_at);
        let mut bytes = read_part(file, &mut start, len.ok_or(InvalidData)?, &mut buffer)?;
        let (segments, mut posting) = (self.segments().len() as u64, 0);
        let mut postings = Vec::with_capacity(bytes.len() / 2);
        while let Some(distance) = read_varint(&mut bytes) {
            posting += distance;
            postings.push((posting / segments, (posting % segments) as usize));
        }
        Ok(postings)
    }

    /// Retires the run if the result shows it to be damaged, and not if, say, the process has too many open files.
    fn checked<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| matches!(error.kind(), InvalidData | UnexpectedEof | NotFound)) {
            tracing::warn!(path = %self.path.display(), "a file of the term index is damaged, and will be rebuilt");
            self.retire();
        }
        result
    }

    /// Its file is removed once no search is using it.
    pub fn retire(&self) {
        self.is_retired.store(true, Ordering::Relaxed);
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::Relaxed)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if self.is_retired() {
            // A file that stays is retired again after a restart.
            fs::remove_file(&self.path).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Segments of random terms from a pool, so that some terms are in many and some in none.
    fn merged(dir: &Path, pool: &[u64], random: &mut StdRng) -> (Run, Vec<Vec<u64>>) {
        let sizes = [0, 1, 3000, 40, 2500, 700];
        let terms = sizes.map(|size| Vec::from_iter((0..size).map(|_| pool[random.random_range(0..pool.len())])));
        let run = |place: usize| Run::of_segment(dir, (place as u64, place as u64 + 1), terms[place].clone());
        let merge = |places: [usize; 4]| Run::merge(dir, &places.map(|place| run(place).unwrap().into())).unwrap();
        (Run::merge(dir, &[merge([4, 0, 2, 3]).into(), merge([1, 3, 5, 1]).into()]).unwrap(), terms.into())
    }

    fn model(terms: &[Vec<u64>], hash: u64) -> Vec<bool> {
        terms.iter().map(|terms| terms.contains(&hash)).collect()
    }

    #[test]
    fn merged_runs_name_exactly_the_segments_of_each_term() {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let pool: Vec<u64> = (0..3000).map(|_| random.random()).chain([0, u64::MAX]).collect();
        let (run, terms) = merged(dir.path(), &pool, &mut random);
        let run = Run::open(run.path.clone()).unwrap();
        pool.iter().for_each(|&hash| assert_eq!(run.may_hold(&[hash]).unwrap(), model(&terms, hash)));
    }

    #[test]
    fn a_damaged_run_gives_an_error_or_the_right_answer() {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(2));
        let pool: Vec<u64> = (0..40).map(|_| random.random()).collect();
        let (run, terms) = merged(dir.path(), &pool, &mut random);
        let whole = fs::read(&run.path).unwrap();
        for place in (0..whole.len()).filter(|place| place % 97 == 0 || place + 200 > whole.len()) {
            let mut flipped = whole.clone();
            flipped[place] ^= 1 << random.random_range(0..8);
            for bytes in [&flipped[..], &whole[..place]] {
                fs::write(&run.path, bytes).unwrap();
                let Ok(damaged) = Run::open(run.path.clone()) else { continue };
                for &hash in &pool {
                    let holders = damaged.may_hold(&[hash]);
                    assert!(holders.map_or(damaged.is_retired(), |holders| holders == model(&terms, hash)), "{place}");
                }
            }
        }
    }
}
