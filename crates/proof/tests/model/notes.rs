//! Notes: what the coordinator knows of which hosts have the trace, and which hosts a roll call therefore leaves out.

use backtrail_proof::Instant;

use crate::Bug;
use crate::request::{Records, moment};
use crate::world::{Move, State, World};

/// One host's note of the trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Note {
    /// It has yet to reach the coordinator.
    pub is_owed: bool,
    pub is_indexed: bool,
    /// The host is among those of the held trace, or its history came only after the hold.
    pub is_holder: bool,
    /// The coordinator has the host's history, and every note since.
    pub is_recalled: bool,
    /// The host forgot the trace before it could note it, and has said that it may have missed some.
    pub has_failed: bool,
    /// The roll call does not name the trace to this host.
    pub is_left_out: bool,
    /// The note has come since that was decided.
    pub has_matched: bool,
    /// It has stood for a hit, though it pinned nothing.
    pub was_hit: bool,
}

/// What the coordinator knows of the trace apart from each host's note.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Notebook {
    /// The index has or will get the note of every record after this time.
    pub noted_after: Option<u8>,
    has_aged: bool,
    /// The filter of older notes has the trace.
    is_filtered: bool,
    /// The filter has forgotten the notes from this time and before.
    pub expired_at: Option<u8>,
    /// A hold has begun to collect the trace's hosts.
    is_held: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum NoteMove {
    /// The coordinator begins to follow the trace's slot.
    Follow,
    Deliver(usize),
    /// The index's notes pass to the filter.
    Age,
    /// The host sends its history.
    Recall(usize),
    /// All notes so far leave the filter too.
    Expire,
    Hold,
}

impl World {
    pub fn note_moves(&self, state: &State, is_named: bool, moves: &mut Vec<Move>) {
        let Notebook { noted_after, has_aged, is_filtered, expired_at, is_held } = state.notebook;
        let mut add = |is_possible: bool, it| moves.extend(is_possible.then_some(Move::Notes(it)));
        let is_open = noted_after.is_some() && !is_named;
        let keeps_history = is_open && self.scope.recalls;
        add(self.scope.follows && noted_after.is_none() && !is_named, NoteMove::Follow);
        add(
            is_open && !has_aged && (self.scope.recalls || state.hosts.iter().any(|it| it.note.is_indexed)),
            NoteMove::Age,
        );
        add(keeps_history && has_aged && expired_at.is_none(), NoteMove::Expire);
        add(keeps_history && !is_held && (!is_filtered || self.has(Bug::OldTraceIsHeldNarrowly)), NoteMove::Hold);
        for (index, host) in state.hosts.iter().enumerate() {
            add(host.note.is_owed, NoteMove::Deliver(index));
            add(keeps_history && !host.note.is_recalled, NoteMove::Recall(index));
        }
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    /// Whether any of the records is from after that time.
    fn has_any_after(&self, records: Records, time: Option<u8>) -> bool {
        self.request.list(records).any(|record| Some(moment(record.step).0 as u8) > time)
    }

    pub fn move_notes(&self, State { notebook, hosts, now, .. }: &mut State, next: NoteMove) {
        match next {
            NoteMove::Follow => notebook.noted_after = Some(*now),
            NoteMove::Deliver(index) => {
                let note = &mut hosts[index].note;
                if std::mem::take(&mut note.is_owed) {
                    (note.is_indexed, note.has_matched) = (true, note.is_left_out);
                    note.is_holder |= notebook.is_held && !self.has(Bug::HoldIgnoresNotes);
                }
            }
            NoteMove::Age | NoteMove::Expire => {
                for host in hosts {
                    notebook.is_filtered |= std::mem::take(&mut host.note.is_indexed) && !self.has(Bug::AgedNoteIsLost);
                }
                notebook.has_aged = true;
                notebook.noted_after = notebook.noted_after.filter(|_| self.has(Bug::IndexHidesItsDrop)).or(Some(*now));
                if matches!(next, NoteMove::Expire) {
                    (notebook.is_filtered, notebook.expired_at) = (false, Some(*now));
                }
            }
            NoteMove::Recall(index) => {
                let host = &mut hosts[index];
                let evicted = if self.has(Bug::HistoryLacksEvictions) { 0 } else { host.evicted };
                let has_it = self.has_any_after(host.held | evicted, notebook.expired_at);
                (notebook.is_filtered, host.note.is_recalled) = (notebook.is_filtered || has_it, true);
                host.note.is_holder |= notebook.is_held && !self.has(Bug::HoldTrustsLaterHistory);
            }
            NoteMove::Hold => {
                notebook.is_held = true;
                hosts.iter_mut().for_each(|host| host.note.is_holder = host.note.is_indexed);
            }
        }
    }

    /// Until a round has been narrowed, a new link notes again only what is as young as the index.
    pub fn lose_old_notes(&self, State { notebook, hosts, .. }: &mut State, index: usize) {
        let host = &mut hosts[index];
        if host.note.is_owed && !self.has_any_after(host.held | host.evicted, notebook.noted_after) {
            host.note.is_owed = false;
            host.note.is_recalled &= self.has(Bug::HistoryOutlivesAnOutage);
        }
    }

    /// Decides which hosts a roll call that names the trace leaves out. Returns the time before which it may miss records.
    pub fn narrow(&self, State { notebook, hosts, collector, .. }: &mut State) -> Option<Instant> {
        let (born_at, has_root) = self.collectors[*collector as usize].0.birth();
        let has_all_notes = match notebook.noted_after {
            None => self.has(Bug::UnfollowedSlotIsNarrowed),
            Some(after) => Instant(after.into()) < born_at || self.has(Bug::OlderTraceIsNarrowed),
        };
        let is_dated = has_all_notes && (has_root || self.has(Bug::UndatedTraceIsNarrowed));
        let has_no_past = notebook.noted_after.is_some() && (notebook.is_held || !notebook.is_filtered);
        for note in hosts.iter_mut().map(|host| &mut host.note) {
            let has_noted = if notebook.is_held && !is_dated { note.is_holder } else { note.is_indexed };
            let is_known = note.is_recalled || self.has(Bug::UnrecalledHostIsLeftOut);
            (note.is_left_out, note.has_matched) = ((is_dated || has_no_past && is_known) && !has_noted, false);
        }
        let is_shallow = !is_dated && has_no_past && !self.has(Bug::ReachIsIgnored);
        notebook.expired_at.filter(|_| is_shallow).map(|at| Instant(i64::from(at) + 1))
    }
}
