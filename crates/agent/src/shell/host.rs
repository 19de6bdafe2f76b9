//! One turn of the agent: gather what has happened, hand it to the core, and send what comes out.

use std::task::Context;

use backtrail_model::{Class, Epoch, HostId, HostStatus, RefusalReason};
use backtrail_node::throttled;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{ToAgent, ToCoordinator};
use backtrail_wire::uplink::Sender;

use super::beat::Beat;
use super::drain::Drain;
use super::host_rules::HostRules;
use super::kept_file::KeptFiles;
use super::mesh::{Event, Mesh};
use super::progress_file::ProgressFile;
use super::tier_file::TierFile;
use super::told::Told;
use crate::core::FETCHED_TOGETHER;
use crate::{Agent, Batch, Feed, Now, Renewal};

/// A coordinator that is silent this long is hung up on, which frees the pins that only it subscribes to.
const LONGEST_SILENCE_MS: u64 = 15_000;
const CHORES_MS: u64 = 1_000;
const WARNING_MS: u64 = 5_000;

pub struct Host {
    pub agent: Agent,
    pub drain: Drain,
    pub mesh: Mesh,
    tier_file: TierFile,
    kept: KeptFiles,
    pub progress: ProgressFile,
    pub rules: HostRules,
    /// A coordinator has said that the pool needs a new epoch.
    pub is_superseded: bool,
    /// A coordinator or the store has heard of more than the pool has, or the hypervisor tells of a restore. Nothing more is sent
    /// under this epoch.
    pub is_rewound: bool,
    told: Told,
    codec: Codec,
    sender: Sender,
    pub link_bytes: u64,
    chores_ms: u64,
    /// The counts at the last warning about them, and its time.
    warned: (HostStatus, u64),
}

impl Host {
    pub fn new(
        mut agent: Agent,
        drain: Drain,
        mut mesh: Mesh,
        tier_file: TierFile,
        kept: KeptFiles,
        progress: ProgressFile,
        rules: HostRules,
    ) -> Self {
        agent.set_tier(tier_file.saved.clone());
        agent.restore_stays(&kept.stays.read(), super::now());
        mesh.set_tier(agent.tier());
        let sender = Sender::on_machine(vec![backtrail_node::machine_name().into(), agent.own_name().into()]);
        let (codec, warned) = (Codec::default(), (agent.status(), 0));
        Self {
            told: Told::new(agent.transaction(), agent.counts().sequence),
            agent,
            drain,
            mesh,
            tier_file,
            kept,
            progress,
            rules,
            is_superseded: false,
            is_rewound: false,
            codec,
            sender,
            link_bytes: 0,
            chores_ms: 0,
            warned,
        }
    }

    /// Writes and reads what the links allow. Returns whether there is anything for a turn.
    pub fn poll_links(&mut self, context: &mut Context<'_>, now: Now) -> bool {
        self.mesh.poll(context, &mut self.codec, now.ms);
        let mut has_room = false;
        for link in &self.mesh.links {
            let place = self.agent.link_to(link.id);
            has_room |= self.agent.set_congested(place, !link.flushed);
        }
        has_room || !self.mesh.events.is_empty()
    }

    pub fn take_export(&mut self, now: Now, export: backtrail_otlp::Batch) {
        if !export.of_strangers.is_empty() {
            self.agent.note_refused(now, &export.of_strangers);
            if export.rejected.is_empty() {
                return self.agent.commit();
            }
        }
        export.sender.inspect(|&sender| self.agent.note_sender(now, sender, &export.records));
        let mut batch = Batch::new(Feed::Exporter { delay_ms: export.export_delay_ms });
        batch.dropped_triggers[Class::Error as usize] = export.dropped_failures;
        let left_out = self
            .agent
            .ingest(now, &Batch { sources: std::slice::from_ref(&export.source), records: &export.records, ..batch });
        export.unfit.as_ref().inspect(|reason| self.agent.note_unfit(&export.source.service, reason));
        self.agent.note_rejected(now, &export.source, &export.rejected);
        self.agent.commit();
        export.taken(left_out);
    }

    /// Gives the pool a new epoch, for the agent that is opened next.
    pub fn renew(&mut self, now: Now) {
        if self.is_rewound {
            tracing::warn!("the machine has gone back to an earlier state, so the pool takes a new epoch");
        } else {
            tracing::warn!("another agent has run under this name, so the pool takes a new epoch");
        }
        let why = if self.is_rewound { Renewal::Snapshot } else { Renewal::Superseded };
        self.agent.renew(why, Epoch(rand::random()), now);
        self.progress.update(&self.agent);
    }

    pub fn needs_new_epoch(&self) -> bool {
        self.is_superseded || self.is_rewound
    }

    /// Takes the provisional name out of the fleet. The pool keeps its records for the host's own name.
    pub fn leave_provisional_name(&mut self, now: Now) {
        tracing::info!("this host's own name is free, so its provisional one leaves the fleet");
        self.agent.stop_checkpoints();
        // Otherwise the store removes the name, once it is silent.
        if self.agent.may_say_goodbye() {
            self.agent.goodbye(now, false);
        }
        self.send(now);
        self.agent.renew(Renewal::Renamed, Epoch(rand::random()), now);
        self.progress.update(&self.agent);
    }

    /// Drains the rings if that is due or a message needs it, and returns the turn's time.
    pub fn drain_for_turn(&mut self) -> Now {
        let began_ms = super::now().ms;
        let asks = |(_, event): &(HostId, Event)| {
            matches!(event, Event::Message(ToAgent::Ask { .. } | ToAgent::RollCall(_) | ToAgent::Question(_)))
        };
        if began_ms >= self.drain.due_ms() || self.mesh.events.iter().any(asks) {
            self.drain.run(&mut self.agent, &super::now);
        }
        let now = super::now();
        self.agent.set_unread_for(now.ms - began_ms);
        now
    }

    /// Call it after [`Self::drain_for_turn`]. Returns the time of the next turn.
    pub fn turn(&mut self, now: Now) -> u64 {
        let mut events = std::mem::take(&mut self.mesh.events);
        let mut rest = events.drain(..);
        while rest.len() > 0 {
            let next = rest.as_slice().iter().take(FETCHED_TOGETHER);
            self.agent.fetch_for(next.filter_map(|(_, it)| if let Event::Message(it) = it { Some(it) } else { None }));
            rest.by_ref().take(FETCHED_TOGETHER).for_each(|(id, event)| self.handle(now, id, event));
        }
        drop(rest);
        self.mesh.events = events;
        self.mesh.set_tier(self.agent.tier());
        if now.ms >= self.chores_ms {
            self.chores(now);
        }
        std::mem::swap(&mut self.agent.piece_buffers, &mut self.sender.buffers);
        self.agent.advance(now);
        std::mem::swap(&mut self.agent.piece_buffers, &mut self.sender.buffers);
        self.progress.update(&self.agent);
        self.agent.take_unsaved_stays().into_iter().for_each(|stays| self.kept.stays.save(stays.into()));
        let ended = super::now();
        self.agent.note_pings_left(ended.ms);
        self.send(ended);
        self.agent.slice_halvings = super::pace::next_halvings(self.agent.slice_halvings, super::now().ms - now.ms);
        let held = self.mesh.links.iter().filter_map(|link| {
            let place = self.agent.link_to(link.id);
            (!self.agent.output(place).is_empty()).then(|| link.beat.overdue_ms())
        });
        let due_ms = held.fold(self.drain.due_ms(), u64::min);
        let deadline_ms = self.agent.deadline_ms();
        // A turn between frames could send nothing, so timers and fresh records wait for the next.
        let next_frame_ms = self.mesh.links.iter().map(|link| link.beat.overdue_ms()).min().unwrap_or(0);
        if deadline_ms <= now.ms { deadline_ms } else { deadline_ms.min(due_ms).max(next_frame_ms) }
    }

    fn handle(&mut self, now: Now, id: HostId, event: Event) {
        let place = self.agent.link_to(id);
        match event {
            Event::Up(version) => {
                self.agent.link_up(now, place);
                self.agent.set_link_version(place, version);
                self.agent.output(place).push(ToCoordinator::Memo(self.kept.memo.read()));
            }
            Event::Message(ToAgent::Memo(memo)) => self.kept.memo.save(memo),
            Event::Message(ToAgent::Rules(rules)) => self.rules.take_fleets(&rules, &mut self.agent),
            Event::Down => self.agent.link_down(now, place),
            Event::Message(ToAgent::Rejected(reason)) => {
                throttled!(error, ?reason, "a coordinator rejects this agent");
                self.agent.link_down(now, place);
                self.mesh.hang_up(id);
            }
            Event::Message(ToAgent::Superseded) => self.is_superseded = true,
            Event::Message(ToAgent::HeardOf { transaction }) => {
                self.is_rewound |= transaction > self.told.at_most(id);
            }
            Event::Message(ToAgent::Reported { sequence }) => self.is_rewound |= !self.told.may_have_sent(sequence),
            Event::Message(message) => {
                if matches!(message, ToAgent::Pong | ToAgent::Ping) {
                    self.tell_progress(id);
                }
                let was_linked = self.agent.is_linked(place);
                self.agent.receive(now, place, message);
                if was_linked && !self.agent.is_linked(place) {
                    throttled!(error, "a coordinator sent a corrupt roll call, so the agent dials it again");
                    self.mesh.hang_up(id);
                }
            }
        }
    }

    fn tell_progress(&mut self, id: HostId) {
        let transaction = self.agent.transaction();
        if let Some(link) = self.mesh.links.iter_mut().find(|link| link.id == id) {
            link.progress = Some(transaction);
            self.told.note(id, transaction);
        }
    }

    /// How long the turn that is due should wait for further frames.
    pub fn gathering_ms(&self) -> u64 {
        if self.agent.is_streaming() { 0 } else { Beat::gathering_ms(self.mesh.links.iter().map(|link| link.beat)) }
    }

    pub fn send(&mut self, now: Now) {
        self.is_rewound |= self.progress.machine.shows_restore();
        if self.is_rewound {
            return;
        }
        self.told.note_status(self.agent.counts().sequence);
        let is_streaming = self.agent.is_streaming();
        for link in &mut self.mesh.links {
            let place = self.agent.link_to(link.id);
            if link.is_ping_due(now.ms) || !self.agent.output(place).is_empty() {
                self.agent.add_checkpoint(place);
            }
            let messages = self.agent.output(place);
            self.link_bytes += link.send(&mut self.codec, &mut self.sender, messages, is_streaming, now.ms);
        }
    }

    /// The connected coordinators that do not answer.
    pub fn silent_links(&mut self) -> usize {
        let places: Vec<usize> = self.mesh.links.iter().map(|link| self.agent.link_to(link.id)).collect();
        places.into_iter().filter_map(|place| self.agent.silent_for_ms(place)).count()
    }

    fn chores(&mut self, now: Now) {
        self.chores_ms = now.ms + CHORES_MS;
        self.mesh.links.retain(|link| {
            let place = self.agent.link_to(link.id);
            let is_given_up = self.agent.useless_for_ms(place) > Some(LONGEST_SILENCE_MS);
            if is_given_up {
                throttled!(warn, coordinator = %link.name, "hanging up on a silent coordinator, or one that is cut off");
                self.agent.link_down(now, place);
            }
            !is_given_up
        });
        if self.agent.is_stop_unheard() {
            throttled!(info, "the agent stays for up to a minute, until the store has heard that it stops");
        }
        self.tier_file.save(self.agent.tier());
        self.progress.rewrite();
        self.rules.reload(&mut self.agent);
        if now.ms >= self.warned.1 + WARNING_MS {
            self.warn_of_losses(now);
        }
    }

    /// One line for each sort of refusal or loss since the last such lines.
    fn warn_of_losses(&mut self, now: Now) {
        let (status, (before, warned_ms)) = (self.agent.counts(), &mut self.warned);
        for (class, reason) in Class::ALL.into_iter().flat_map(|class| RefusalReason::ALL.map(|reason| (class, reason)))
        {
            let refused = |status: &HostStatus| status.ledger[class as usize].refused[reason as usize];
            let count = refused(&status) - refused(before);
            if count > 0 && reason != RefusalReason::Unproven {
                tracing::warn!(class = class.name(), reason = reason.name(), count, "triggers were refused");
                *warned_ms = now.ms;
            }
        }
        if status.dropped_records > before.dropped_records {
            tracing::warn!(count = status.dropped_records - before.dropped_records, "records were dropped");
            *warned_ms = now.ms;
        }
        *before = status;
    }
}
