//! Runs: the files of the term index, each of which says which of its segments hold a term.
//!
//! A *posting* is the number `fingerprint * segments + ordinal`, where the fingerprint is the top of a term's hash and
//! the ordinal is a segment's place in the run's table. Postings are sorted and cut into buckets by their top bits, so a
//! lookup is two small reads however large the run is.
//!
//! ```text
//! file    buckets, the offset of each and of their end: u64 LE, the table, its length: u32 LE, "BTR", version: u8
//! bucket  each posting as a [`number`]: its distance from the one before
//! ```
//!
//! Each bucket and the table is followed by its checksum, as a segment's parts are.

use std::fs::{self, File};
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use backtrail_pack::number;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::segment::{CHECKSUM_LEN, Commits, append_part, read_part};
use crate::direct;

const MAGIC: [u8; 4] = *b"BTR\x02";
pub(super) const EXTENSION: &str = "run";
/// A search scans `postings / 2^38` segments in vain: about two in four billion traces of 160 unique terms each.
const FINGERPRINT_BITS: u32 = 38;
const POSTINGS_PER_BUCKET: u64 = 1024;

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

fn new_path(dir: &Path, segments: &[Commits]) -> io::Result<PathBuf> {
    let name = xxh3_64(&postcard::to_stdvec(&(segments, std::time::SystemTime::now())).map_err(io::Error::other)?);
    Ok(dir.join(format!("{name:016x}.{EXTENSION}")))
}

/// One of the runs that are being merged.
struct Input<'a> {
    run: &'a Run,
    file: File,
    /// The ordinal of each of its segments in the merged run.
    ordinals: Vec<u64>,
    next_bucket: u64,
    /// The postings that have been read, as the merged run numbers them.
    postings: Vec<u64>,
    taken: usize,
}

impl Input<'_> {
    /// Takes the postings with a fingerprint under `end`, for a run of so many `segments`.
    fn take_below(&mut self, end: u64, segments: u64, buffer: &mut Vec<u8>) -> io::Result<&[u64]> {
        while self.next_bucket <= self.run.table.bucket_of(end - 1) {
            self.postings.drain(..std::mem::take(&mut self.taken));
            let postings = self.run.postings(&self.file, self.next_bucket, buffer)?;
            self.postings
                .extend(postings.map(|(fingerprint, ordinal)| fingerprint * segments + self.ordinals[ordinal]));
            self.next_bucket += 1;
        }
        let rest = &self.postings[self.taken..];
        let count = rest.partition_point(|&posting| posting < end * segments);
        self.taken += count;
        Ok(&rest[..count])
    }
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
        let (count, mut rest) = (fingerprints.len() as u64, &fingerprints[..]);
        Self::write(dir, vec![segment], count, |end, postings| {
            let taken;
            (taken, rest) = rest.split_at(rest.partition_point(|&fingerprint| fingerprint < end));
            postings.extend_from_slice(taken);
            Ok(())
        })
    }

    /// The run's file, for another replica to [import](Self::import).
    pub fn export(&self) -> io::Result<Bytes> {
        let (file, mut buffer) = (self.checked(File::open(&self.path))?, Vec::new());
        for number in 0..1 << self.table.bucket_bits {
            self.checked(self.read_bucket(&file, number, &mut buffer))?;
        }
        Ok(self.checked(fs::read(&self.path))?.into())
    }

    /// Keeps another replica's run of one segment, past the page cache, since the leader answers searches.
    pub fn import(dir: &Path, segment: Commits, file: &[u8]) -> io::Result<Self> {
        let path = new_path(dir, &[segment])?;
        let mut buffer = direct::buffer(file.len() + direct::PAGE, 0);
        let start = buffer.len();
        buffer.extend_from_slice(file);
        let opened = direct::write(&path, buffer, start).and_then(|()| Self::open(path.clone()));
        let fitting =
            opened.and_then(|run| if run.segments() == [segment] { Ok(run) } else { Err(InvalidData.into()) });
        fitting.inspect_err(|_| _ = fs::remove_file(&path))
    }

    /// One run with the postings of all these. It holds a bucket of each in memory.
    pub fn merge(dir: &Path, runs: &[Arc<Self>]) -> io::Result<Self> {
        let mut segments: Vec<Commits> = runs.iter().flat_map(|run| run.segments()).copied().collect();
        segments.sort_unstable();
        segments.dedup();
        let mut inputs = Vec::new();
        for run in runs {
            let place = |segment: &Commits| segments.partition_point(|other| other < segment) as u64;
            let (ordinals, file) = (run.segments().iter().map(place).collect(), run.checked(File::open(&run.path))?);
            inputs.push(Input { run, file, ordinals, next_bucket: 0, postings: Vec::new(), taken: 0 });
        }
        let (count, mut buffer) = (segments.len() as u64, Vec::new());
        Self::write(dir, segments, runs.iter().map(|run| run.table.postings).sum(), |end, postings| {
            for input in &mut inputs {
                postings.extend_from_slice(input.take_below(end, count, &mut buffer)?);
            }
            // The stable sort finds the sorted stretches, and only merges them.
            postings.sort();
            Ok(())
        })
    }

    /// Writes `count` postings. Each call of `take_below` appends, in order, those that are left with a fingerprint under
    /// the one given. The file is not synced: what a crash damages is made again.
    fn write(
        dir: &Path,
        segments: Vec<Commits>,
        count: u64,
        mut take_below: impl FnMut(u64, &mut Vec<u64>) -> io::Result<()>,
    ) -> io::Result<Self> {
        let path = new_path(dir, &segments)?;
        let bucket_bits = (count / POSTINGS_PER_BUCKET).next_power_of_two().ilog2();
        let table = Table { segments, postings: count, bucket_bits, longest_bucket: 0, offsets_at: 0 };
        // It counts as retired until it is whole, so that a failure removes the file.
        let mut run = Self { path, table, is_retired: true.into(), since: Instant::now() };
        let (mut file, table) = (BufWriter::with_capacity(1 << 20, File::create(&run.path)?), &mut run.table);

        let (mut postings, mut offsets) = (Vec::new(), vec![0u64]);
        let (mut bucket, mut part) = (Vec::new(), Vec::new());
        for next in 1..=1 << bucket_bits {
            take_below(next << (FINGERPRINT_BITS - bucket_bits), &mut postings)?;
            let mut previous = 0;
            for posting in postings.drain(..) {
                number::write(&mut bucket, posting - std::mem::replace(&mut previous, posting));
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
        let mut buffer = Vec::new();
        for wanted in hashes.iter().copied().map(fingerprint) {
            let postings = self.postings(&file, self.table.bucket_of(wanted), &mut buffer)?;
            postings.filter(|&(found, _)| found == wanted).for_each(|(_, ordinal)| holders[ordinal] = true);
        }
        Ok(holders)
    }

    /// The fingerprint and ordinal of each posting in one bucket.
    fn postings(
        &self,
        file: &File,
        bucket: u64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<impl Iterator<Item = (u64, usize)>> {
        let mut bytes = self.checked(self.read_bucket(file, bucket, buffer))?;
        let (segments, mut posting) = (self.segments().len() as u64, 0);
        Ok(std::iter::from_fn(move || {
            posting += number::read(&mut bytes)?;
            Some((posting / segments, (posting % segments) as usize))
        }))
    }

    fn read_bucket<'a>(&self, file: &File, number: u64, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let mut offsets = [[0; 8]; 2];
        file.read_exact_at(offsets.as_flattened_mut(), self.table.offsets_at + number * 8)?;
        let [mut start, end] = offsets.map(u64::from_le_bytes);
        let len = end.checked_sub(start).and_then(|len| (len as usize).checked_sub(CHECKSUM_LEN));
        let len = len.filter(|&len| len <= self.table.longest_bucket && end <= self.table.offsets_at);
        read_part(file, &mut start, len.ok_or(InvalidData)?, buffer)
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

    #[test]
    fn a_merge_of_many_segments_retires_only_a_damaged_run_and_is_exact_once_that_is_rebuilt() {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(3));
        let pool: Vec<u64> = (0..500).map(|_| random.random()).chain([0, u64::MAX]).collect();
        let mut some = |_| Vec::from_iter(pool.iter().copied().filter(|_| random.random_bool(0.5)));
        let terms = Vec::from_iter((0..64).map(&mut some));
        let run = |place: usize| Run::of_segment(dir.path(), (place as u64, place as u64 + 1), terms[place].clone());
        let eighth = |number: usize| {
            let runs = Vec::from_iter((0..8).map(|place| Arc::new(run(8 * number + place).unwrap())));
            runs.iter().for_each(|run| run.retire());
            Arc::new(Run::merge(dir.path(), &runs).unwrap())
        };
        let mut runs = Vec::from_iter((0..8).map(eighth));
        let mut bytes = fs::read(&runs[5].path).unwrap();
        bytes[runs[5].table.offsets_at as usize - CHECKSUM_LEN - 1] ^= 1;
        fs::write(&runs[5].path, bytes).unwrap();
        assert!(Run::merge(dir.path(), &runs).is_err());
        assert_eq!(Vec::from_iter((0..8).filter(|&number| runs[number].is_retired())), [5]);
        runs[5] = eighth(5);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 8, "the failed merge has left a file");
        let whole = Run::merge(dir.path(), &runs).unwrap();
        pool.iter().for_each(|&hash| assert_eq!(whole.may_hold(&[hash]).unwrap(), model(&terms, hash)));
    }
}
