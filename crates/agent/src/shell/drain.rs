//! Emptying the applications' rings and spools into the pool, as often as their traffic needs.

use std::path::Path;
use std::time::{Duration, Instant};

use backtrail_model::trail::TrailKey;
use backtrail_node::throttled;
use backtrail_ring::{Drained, RINGS_FOLDER, RingId, Rings};

use super::spools::Spools;
use crate::{Agent, Batch, Feed, Now};

/// Drains aim to find no ring fuller than this, which leaves room for a burst and for a late wake-up.
const TARGET_FULLNESS: f32 = 1.0 / 24.0;
/// A request that wakes on the agent's core waits for the whole drain, so drains also aim to find no more than this,
/// which takes about a tenth of a millisecond.
const BRIEF_BYTES: u64 = 64 << 10;
/// Only a ring that is filling up is drained more often than this, since each wake-up costs as much as several visits.
const BRIEF_MS: u64 = 30;
/// The longest that a trigger waits in its ring. It does not grow on an idle host: a burst of 100 MB/s must fit in a
/// default ring for this long, and then for as long as the drain takes.
const LONGEST_MS: u64 = 50;
/// Records are taken in, and their room is given back, this much at a time. It stays in the cache meanwhile.
const SLICE_BYTES: usize = 128 << 10;
/// How often a host with no ring looks for one.
const NO_RINGS_MS: u64 = 100;
/// A live writer looks at its ring every 0.2 s, and puts back one that was removed.
const RING_RETURNS_WITHIN: Duration = Duration::from_millis(500);

/// It is read for each batch once that has been copied. A drain can stall for seconds, and a loss or a record that was dated by
/// its start would pass for older than the requests which began meanwhile.
pub type Clock<'a> = &'a dyn Fn() -> Now;

pub struct Drain {
    rings: Rings,
    spools: Spools,
    last_ms: u64,
    interval_ms: u64,
    pub bytes: u64,
}

/// An exporter may still hold copies of what a ring got before this agent started.
fn note_writers(rings: &Rings) {
    rings.ids().for_each(|ring| backtrail_otlp::note_writer(ring.0));
}

impl Drain {
    pub fn open(
        data_dir: &Path,
        name: &str,
        key: TrailKey,
        agent: &mut Agent,
        clock: Clock<'_>,
    ) -> std::io::Result<Self> {
        agent.set_trail_key(key);
        let mut rings = Rings::open(data_dir, name, agent.epoch(), agent.receipt())?;
        let spools = Spools::open(data_dir.join(RINGS_FOLDER), key, agent, clock)?;
        let now = clock();
        let mut vanished = Vec::from_iter(agent.processes());
        vanished.retain(|&process| !rings.contains(RingId(process)) && !spools.contains(process));
        if !vanished.is_empty() {
            std::thread::sleep(RING_RETURNS_WITHIN);
            rings.list(Instant::now())?;
        }
        // A file that was removed while no agent ran may have held records.
        for process in vanished.into_iter().filter(|&process| !rings.contains(RingId(process))) {
            agent.ingest(clock(), &Batch { corrupt: true, closed: true, ..Batch::new(Feed::Process(process)) });
        }
        note_writers(&rings);
        Ok(Self { rings, spools, last_ms: now.ms, interval_ms: 0, bytes: 0 })
    }

    pub fn set_trail_key(&mut self, key: TrailKey, agent: &mut Agent) {
        agent.set_trail_key(key);
        self.spools.set_key(key);
    }

    pub fn rings(&self) -> usize {
        self.rings.len() + self.spools.len()
    }

    pub fn due_ms(&self) -> u64 {
        self.last_ms + self.interval_ms
    }

    /// How much later than it is due a drain may be, to share a wake-up.
    pub fn slack_ms(&self) -> u64 {
        (self.interval_ms / 2).min((LONGEST_MS + LONGEST_MS / 8).saturating_sub(self.interval_ms))
    }

    /// Whether the drain that is due can be left to the turn at `turn_ms`. A burst then still has a nearly empty ring for about
    /// [`LONGEST_MS`]. Looking costs far less than draining, which starts with every table out of the cache.
    pub fn can_wait(&self, now_ms: u64, turn_ms: u64) -> bool {
        turn_ms <= now_ms + LONGEST_MS + LONGEST_MS / 8
            && self.spools.len() == 0
            && wanted_ms(now_ms - self.last_ms, self.rings.backlog()) >= turn_ms.saturating_sub(self.last_ms)
    }

    /// Afterwards the pool holds every record and trigger that was committed before the call. The agent's time has moved on.
    pub fn run(&mut self, agent: &mut Agent, clock: Clock<'_>) {
        let (now, listings) = (clock(), self.rings.listings());
        let drained = self.once(agent, clock);
        if drained.again {
            self.once(agent, clock);
        }
        let has_listed = self.rings.listings() != listings;
        if has_listed {
            note_writers(&self.rings);
        }
        self.bytes += self.spools.drain(agent, clock, has_listed) as u64;
        let longest_ms = if self.rings() == 0 { NO_RINGS_MS } else { LONGEST_MS };
        // It speeds up at once and slows down by steps, since bursts come in groups.
        self.interval_ms = wanted_ms(now.ms - self.last_ms, drained).min(2 * self.interval_ms + 1).clamp(1, longest_ms);
        self.last_ms = now.ms;
    }

    /// As [`Self::run`], and the agent has also heard of every process that had died.
    pub fn run_and_audit(&mut self, agent: &mut Agent, clock: Clock<'_>) {
        self.rings.audit_next();
        self.run(agent, clock);
    }

    fn once(&mut self, agent: &mut Agent, clock: Clock<'_>) -> Drained {
        let mut all = self.slice(agent, clock);
        if all.partway && agent.could_evict_itself(self.rings.backlog().bytes) {
            agent.expect_triggers(&self.rings.peek_triggers());
        }
        while all.partway {
            let Drained { bytes, fullest, partway, .. } = self.slice(agent, clock);
            all = Drained { bytes: all.bytes + bytes, fullest: all.fullest + fullest, partway, ..all };
        }
        all
    }

    fn slice(&mut self, agent: &mut Agent, clock: Clock<'_>) -> Drained {
        let (sequence, mut found) = (agent.receipt() + 1, false);
        let drained = self.rings.drain_slice(Instant::now(), sequence, SLICE_BYTES, |batch| {
            found = true;
            if let Some(reason) = batch.unreadable {
                throttled!(error, ring = format!("{:016x}", batch.ring.0), %reason, "an application's ring cannot be read");
            }
            let batch = Batch {
                feed: Feed::Process(batch.ring.0),
                sources: batch.sources,
                templates: batch.templates,
                records: batch.records,
                triggers: batch.triggers,
                dropped_records: batch.dropped_records,
                dropped_traces: batch.dropped_traces,
                dropped_triggers: batch.dropped_triggers,
                corrupt: batch.corrupt,
                closed: batch.closed,
                open_visits: batch.open_visits,
                listing: batch.listing,
            };
            agent.ingest(clock(), &batch);
        });
        if found {
            agent.set_receipt(sequence);
            agent.commit();
        }
        self.rings.commit();
        self.bytes += drained.bytes as u64;
        drained
    }
}

/// The interval that suits the traffic which a drain found after `elapsed_ms`.
fn wanted_ms(elapsed_ms: u64, drained: Drained) -> u64 {
    let elapsed_ms = elapsed_ms.max(1);
    let roomy_ms = (elapsed_ms as f32 * TARGET_FULLNESS / drained.fullest) as u64;
    roomy_ms.min((elapsed_ms * BRIEF_BYTES / (drained.bytes as u64).max(1)).max(BRIEF_MS))
}

#[cfg(test)]
mod tests {
    use backtrail_model::record::{Body, Header, Record, flag};
    use backtrail_model::{Class, ClusterKey, Epoch, HostId, Source, Ticket, Trigger, TriggerId};
    use backtrail_ring::{Firing, Lane, Writer};
    use backtrail_wire::link::{RollCall, ToAgent, ToCoordinator};

    use super::*;
    use crate::{Memory, Settings};

    fn settings(key: ClusterKey) -> Settings {
        Settings {
            name: "host".into(),
            addresses: Vec::new(),
            key,
            coordinators: vec![HostId(1)],
            horizon_ms: 60_000,
            fresh_epoch: Epoch(1),
            boot: 0,
        }
    }

    #[test]
    fn a_new_agent_waits_for_a_writer_to_put_back_a_ring_that_has_just_been_removed() {
        let (folder, now, key) = (tempfile::tempdir().unwrap(), Now { ms: 1_000, unix_us: 0 }, TrailKey([7; 16]));
        let mut agent = Agent::open(settings(ClusterKey(7)), Memory::anonymous(1 << 20).unwrap(), now);
        let writer = Writer::create(folder.path(), 1 << 20, &Source::default()).unwrap();
        let (header, mut begin) = (Header { trace: 7.into(), visit: 1, source: 0, flags: flag::AUTOMATIC }, Vec::new());
        let body = Body::Begin { start_unix_ns: 1, parent_span: 0, start_boot_ms: 0, trail: b"", operation: b"op" };
        Record { header, body }.append_to(&mut begin);
        writer.append(&Lane::default(), &begin, 1);
        writer.open_visit(&writer.take_visit_slot().unwrap(), header.trace, header.visit);
        Drain::open(folder.path(), "host", key, &mut agent, &|| now).unwrap().run(&mut agent, &|| now);
        let mut errors_after_restart = |clock: Clock<'_>| {
            std::fs::remove_dir_all(folder.path().join(RINGS_FOLDER)).unwrap();
            Drain::open(folder.path(), "host", key, &mut agent, clock).unwrap();
            agent.status().ledger[Class::Error as usize].fired
        };
        // The clock is first read after the folder has been listed.
        assert_eq!(errors_after_restart(&|| writer.maintain(Instant::now()).map(|()| now).unwrap()), 0);
        assert_eq!(errors_after_restart(&|| now), 1);
    }

    #[test]
    fn a_record_that_is_dropped_while_a_drain_stalls_is_dated_no_earlier() {
        // The ring cannot name all the traces of a span with links.
        for (flags, told) in [(flag::LINKS, (Some(5_000), vec![])), (0, (None, vec![0]))] {
            let (folder, key, at) = (tempfile::tempdir().unwrap(), ClusterKey(7), |ms| Now { ms, unix_us: ms * 1_000 });
            let mut agent = Agent::open(settings(key), Memory::anonymous(1 << 20).unwrap(), at(1_000));
            let writer = Writer::create(folder.path(), 1 << 20, &Source::default()).unwrap();
            let mut drain = Drain::open(folder.path(), "host", TrailKey::of(key), &mut agent, &|| at(1_000)).unwrap();
            let [filler, lost] = [(1, 0), (2, flags)].map(|(trace, flags)| {
                let (header, mut record) = (Header { trace: trace.into(), visit: 1, source: 0, flags }, Vec::new());
                Record { header, body: Body::Span(&[0; 1_000]) }.append_to(&mut record);
                record
            });

            let (time_ms, lane) = (std::cell::Cell::new(1_000), Lane::default());
            drain.run(&mut agent, &|| {
                let read_ms = time_ms.replace(5_000);
                if read_ms < 5_000 {
                    while writer.append(&lane, &filler, 1) {}
                    assert!(!writer.append(&lane, &lost, 1));
                }
                at(read_ms)
            });

            let mut look = RollCall { since_ms: 5_000, ..RollCall::default() };
            look.asked[0] = [key.fingerprint(2.into())].into_iter().collect();
            agent.link_up(at(6_000), 0);
            agent.receive(at(6_000), 0, ToAgent::RollCall(Box::new(look)));
            agent.advance(at(6_000));
            let answer = agent.output(0).iter().find_map(|message| match message {
                ToCoordinator::RollAnswer(answer) => Some((answer.losses.dropped_at_ms, answer.evicted.clone())),
                _ => None,
            });
            assert_eq!(answer, Some(told));
        }
    }

    /// The slow triggers fill their lane, so that the last ones lie among the records.
    #[test]
    fn a_live_rings_backlog_evicts_no_trace_that_one_of_its_triggers_flags() {
        let (folder, key, now) = (tempfile::tempdir().unwrap(), ClusterKey(7), Now { ms: 1_000, unix_us: 0 });
        let mut agent = Agent::open(settings(key), Memory::anonymous(2 << 20).unwrap(), now);
        let (writer, lane) = (Writer::create(folder.path(), 8 << 20, &Source::default()).unwrap(), Lane::default());
        let mut drain = Drain::open(folder.path(), "host", TrailKey::of(key), &mut agent, &|| now).unwrap();
        for trace in 1..6_000 {
            let (header, mut record) = (Header { trace: trace.into(), visit: 1, source: 0, flags: 0 }, Vec::new());
            Record { header, body: Body::Span(&rand::random::<[u8; 1_000]>()) }.append_to(&mut record);
            assert!(writer.append(&lane, &record, 1));
        }
        let (flagged, class, text) = ((1..=300).map(u128::into), Class::Slow, &[b'x'; 128]);
        for trace in flagged.clone() {
            assert!(writer.fire(&Firing {
                trace,
                class,
                unix_us: 0,
                rule: text,
                operation: text,
                error: b"",
                related: &[]
            }));
        }
        drain.run(&mut agent, &|| now);

        agent.link_up(now, 0);
        let id = TriggerId { host: HostId(1), epoch: Epoch(1), sequence: 0 };
        let (ticket, trigger) = (Ticket(1), Trigger::new(id, class, 0, 0));
        let mut whole = 0;
        for trace in flagged {
            agent.receive(now, 0, ToAgent::Ask { trace, ticket, trigger, allowance: 1 << 20, links: [].into() });
            agent.advance(now);
            let is_whole = |sent: &_| matches!(sent, ToCoordinator::Piece(it) if !it.evicted && !it.records.is_empty());
            whole += agent.output(0).drain(..).filter(is_whole).count();
        }
        assert_eq!(whole, 300);
    }

    #[test]
    fn drains_are_rare_when_quiet_brief_when_busy_and_hurried_only_by_a_filling_ring() {
        let at_rate = |bytes_a_second: usize, ring_bytes: usize| {
            let bytes = bytes_a_second / 100;
            wanted_ms(10, Drained { bytes, fullest: bytes as f32 / ring_bytes as f32, ..Drained::default() })
        };
        assert!(at_rate(0, 32 << 20) > LONGEST_MS && at_rate(500_000, 32 << 20) > LONGEST_MS);
        assert_eq!(at_rate(2_000_000, 32 << 20), 32);
        assert_eq!(at_rate(17_000_000, 32 << 20), BRIEF_MS);
        assert_eq!(at_rate(17_000_000, 1 << 20), 2);
    }
}
