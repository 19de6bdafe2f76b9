//! Emptying the plug-ins' spools into the pool, each line exactly once even if the agent is killed.

mod folder;
mod lengths;
mod open_visits;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use backtrail_model::Class;
use backtrail_model::trail::TrailKey;
use backtrail_node::throttled;

use self::lengths::Lengths;
use self::open_visits::OpenVisits;
use super::drain::Clock;
use super::spool::{DRAFT_EXTENSION, EXTENSION, Lifeline, Reader, SOCKET_EXTENSION, Slice};
use crate::{Agent, Batch, Feed};

/// A draft or a socket that has no spool at this age was left by a process that died making one.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// The least export delay that marks a host as one with an exporter.
const UNFIT_DELAY_MS: u32 = 1;

struct Spool {
    /// `None` if the file cannot be read. Whatever its process writes is then lost.
    reader: Option<Reader>,
    lifeline: Lifeline,
    inode: u64,
    open_visits: OpenVisits,
    lengths: Lengths,
}

impl Spool {
    /// Returns the records' bytes, or `None` if there is no reader.
    fn drain(
        &mut self,
        process: u64,
        slice: &mut Slice,
        agent: &mut Agent,
        clock: Clock<'_>,
    ) -> Option<io::Result<usize>> {
        Some(drain_one(self.reader.as_mut()?, &mut self.open_visits, &mut self.lengths, process, slice, agent, clock))
    }

    /// Tells the agent that the process has died, or that its file cannot be read, or both.
    fn report_end(&mut self, process: u64, closed: bool, agent: &mut Agent, clock: Clock<'_>) {
        let listed = self.reader.as_mut().and_then(|reader| reader.open_visits().ok());
        let corrupt = listed.is_none();
        let (listed, listing) = listed.unzip();
        let open_visits = &listed.map_or_else(Vec::new, |listed| [listed, self.open_visits.list()].concat());
        let sources = self.reader.as_ref().map_or(&[][..], |reader| &reader.sources);
        agent.ingest(
            clock(),
            &Batch {
                corrupt,
                closed,
                open_visits,
                listing: listing.as_ref(),
                sources,
                ..Batch::new(Feed::Process(process))
            },
        );
        agent.commit();
        self.open_visits.forget();
    }

    fn is_replaced(&self) -> bool {
        fs::symlink_metadata(self.lifeline.path.with_extension(EXTENSION)).is_ok_and(|file| file.ino() != self.inode)
    }
}

pub struct Spools {
    folder: PathBuf,
    key: TrailKey,
    by_process: BTreeMap<u64, Spool>,
    /// The folder must be listed again, for a new key, or because the last listing failed or could not open a spool.
    is_unsettled: bool,
    slice: Slice,
}

impl Spools {
    /// Call it before the agent's receipt moves on, which would make a staged drain look committed.
    pub fn open(folder: PathBuf, key: TrailKey, agent: &mut Agent, clock: Clock<'_>) -> io::Result<Self> {
        let mut spools =
            Self { folder, key, by_process: BTreeMap::new(), is_unsettled: false, slice: Slice::default() };
        spools.list(agent, clock)?;
        Ok(spools)
    }

    /// The next drain leaves it in the folder.
    pub fn set_key(&mut self, key: TrailKey) {
        (self.key, self.is_unsettled) = (key, true);
    }

    pub fn len(&self) -> usize {
        self.by_process.len()
    }

    pub fn contains(&self, process: u64) -> bool {
        self.by_process.contains_key(&process)
    }

    /// Afterwards the pool holds every line that was written before the call, or has a loss. Returns the records' bytes.
    pub fn drain(&mut self, agent: &mut Agent, clock: Clock<'_>, folder_changed: bool) -> usize {
        if (folder_changed || self.is_unsettled)
            && self.list(agent, clock).is_err_and(|e| e.kind() != ErrorKind::NotFound)
        {
            agent.ingest(clock(), &Batch { corrupt: true, closed: true, ..Batch::new(Feed::Process(0)) });
        }
        let (slice, mut bytes) = (&mut self.slice, 0);
        self.by_process.retain(|&process, spool| {
            // Before reading, so that the last drain has the writer's last line.
            let closed = spool.lifeline.is_cut();
            if closed && spool.is_replaced() {
                // The next listing finds the file that has the writer's last lines.
                self.is_unsettled = true;
                return true;
            }
            match spool.drain(process, slice, agent, clock) {
                Some(Ok(read)) => bytes += read,
                Some(Err(error)) => spool.reader = give_up(&spool.lifeline.path.with_extension(EXTENSION), &error),
                None => {}
            }
            if closed || spool.reader.is_none() {
                spool.report_end(process, closed, agent, clock);
            }
            if closed {
                spool.lifeline.remove_files();
            }
            !closed
        });
        if bytes == 0 {
            self.slice = Slice::default();
        }
        bytes
    }

    fn list(&mut self, agent: &mut Agent, clock: Clock<'_>) -> io::Result<()> {
        self.is_unsettled = true;
        let mut may_open_later = false;
        let entries = fs::read_dir(&self.folder)?;
        if let Err(error) = folder::prepare(&self.folder, self.key, agent.crumb()) {
            throttled!(warn, %error, "cannot leave the key for trails in the rings' folder, or make its files private");
        }
        for entry in entries {
            let path = entry?.path();
            let Some((stem, extension)) = path.file_name().and_then(|name| name.to_str()?.split_once('.')) else {
                continue;
            };
            let Ok(process) = u64::from_str_radix(stem, 16) else { continue };
            let Ok(inode) = fs::symlink_metadata(&path).map(|file| file.ino()) else { continue };
            match (extension, self.by_process.get_mut(&process)) {
                (EXTENSION, known) if known.as_ref().is_none_or(|known| known.inode != inode) => {
                    let reader = match Reader::open(&path, agent.epoch(), agent.receipt()) {
                        // The agent may be short of descriptors. The spool keeps its lines meanwhile.
                        Err(error) if is_shortage(&error) => {
                            may_open_later = true;
                            continue;
                        }
                        opened => opened.map_or_else(|error| give_up(&path, &error), Some),
                    };
                    let Some(known) = known else {
                        let (lifeline, open_visits) = (Lifeline::of(&path), OpenVisits::of(&path));
                        self.by_process.insert(
                            process,
                            Spool { reader, lifeline, inode, open_visits, lengths: Lengths::default() },
                        );
                        continue;
                    };
                    // The process lives on in a new file, and has written its last line to the old one.
                    if !matches!(known.drain(process, &mut self.slice, agent, clock), Some(Ok(_))) {
                        agent.ingest(clock(), &Batch { corrupt: true, ..Batch::new(Feed::Process(process)) });
                    }
                    (known.reader, known.inode) = (reader, inode);
                    // While it had no file, it may have ended visits over OTLP.
                    known.open_visits.forget();
                }
                (DRAFT_EXTENSION | SOCKET_EXTENSION | open_visits::EXTENSION, None) if is_abandoned(&path) => {
                    _ = fs::remove_file(&path)
                }
                _ => {}
            }
        }
        self.is_unsettled = may_open_later;
        if may_open_later { Err(io::Error::other("too many open files to read the plug-ins' spools")) } else { Ok(()) }
    }
}

fn drain_one(
    reader: &mut Reader,
    open_visits: &mut OpenVisits,
    lengths: &mut Lengths,
    process: u64,
    slice: &mut Slice,
    agent: &mut Agent,
    clock: Clock<'_>,
) -> io::Result<usize> {
    let mut bytes = 0;
    reader.look()?;
    while reader.read(slice)? {
        let sequence = agent.receipt() + 1;
        open_visits.note(&slice.records);
        lengths.add_to(&mut slice.records, clock().ms);
        if slice.dropped > 0 {
            open_visits.forget();
        }
        reader.stage(agent.epoch(), sequence)?;
        let (sources, records, dropped_records) = (&reader.sources, &slice.records, slice.dropped);
        let mut batch = Batch { sources, records, dropped_records, ..Batch::new(Feed::Process(process)) };
        batch.dropped_triggers[Class::Error as usize] = slice.dropped_failures;
        agent.ingest(clock(), &batch);
        if let Some(reason) = &slice.unfit {
            throttled!(warn, ?reason, "a plug-in's hook does not fit, so this host's answers are unverified");
            // Like a stock SDK, the process may have visits and calls that it never tells of.
            agent.ingest(clock(), &Batch { sources, ..Batch::new(Feed::Exporter { delay_ms: UNFIT_DELAY_MS }) });
            sources.first().inspect(|own| agent.note_unfit(&own.service, reason));
        }
        agent.set_receipt(sequence);
        agent.commit();
        reader.commit()?;
        bytes += records.len();
    }
    if reader.is_listing_due(clock().ms) {
        let (open_visits, listing) = &reader.open_visits()?;
        let batch = Batch {
            open_visits,
            listing: Some(listing),
            sources: &reader.sources,
            ..Batch::new(Feed::Process(process))
        };
        agent.ingest(clock(), &batch);
    }
    Ok(bytes)
}

fn give_up(path: &Path, error: &io::Error) -> Option<Reader> {
    throttled!(warn, path = %path.display(), %error, "cannot read a plug-in's spool");
    None
}

fn is_shortage(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

fn is_abandoned(path: &Path) -> bool {
    let age = fs::symlink_metadata(path).and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
    age > Some(ABANDONED_AFTER) && !path.with_extension(EXTENSION).exists()
}
