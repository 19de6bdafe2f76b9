//! One turn of the agent: gather what has happened, hand it to the core, and send what comes out.

use std::task::Context;

use backtrail_model::{Class, HostStatus, RefusalReason};
use backtrail_node::throttled;
use backtrail_wire::frame::Codec;
use backtrail_wire::link::ToAgent;
use backtrail_wire::uplink::Sender;

use super::drain::Drain;
use super::link::{Event, Link};
use super::rules_file::RulesFile;
use crate::{Agent, Batch, Feed, Now};

/// A coordinator that is silent this long is hung up on, which frees the pins that only it subscribes to.
const LONGEST_SILENCE_MS: u64 = 15_000;
const CHORES_MS: u64 = 1_000;
const WARNING_MS: u64 = 5_000;
/// Fewer record bytes than this touch little of the links' dictionary.
const WORTH_WARMING: u64 = 4 << 10;

pub struct Host {
    pub agent: Agent,
    pub drain: Drain,
    pub links: Vec<Link>,
    rules: Option<RulesFile>,
    pub rules_rejected: bool,
    codec: Codec,
    sender: Sender,
    sent_bytes: u64,
    events: Vec<(usize, Event)>,
    chores_ms: u64,
    /// The counts at the last warning about them, and its time.
    warned: (HostStatus, u64),
}

impl Host {
    pub fn new(agent: Agent, drain: Drain, links: Vec<Link>, rules: Option<RulesFile>) -> Self {
        let (codec, sender, warned) = (Codec::default(), Sender::default(), (agent.status(), 0));
        Self {
            agent,
            drain,
            links,
            rules,
            rules_rejected: false,
            codec,
            sender,
            sent_bytes: 0,
            events: Vec::new(),
            chores_ms: 0,
            warned,
        }
    }

    /// Writes and reads what the links allow. Returns whether there is anything for a turn.
    pub fn poll_links(&mut self, context: &mut Context<'_>) -> bool {
        let mut has_room = false;
        for (place, link) in self.links.iter_mut().enumerate() {
            link.poll(context, &mut self.codec, |event| self.events.push((place, event)));
            has_room |= self.agent.set_congested(place, !link.is_flushed());
        }
        has_room || !self.events.is_empty()
    }

    pub fn take_export(&mut self, now: Now, export: backtrail_otlp::Batch) {
        let batch = Batch::new(Feed::Exporter { delay_ms: export.export_delay_ms });
        let left_out = self
            .agent
            .ingest(now, &Batch { sources: std::slice::from_ref(&export.source), records: &export.records, ..batch });
        self.agent.commit();
        export.taken(left_out);
    }

    /// Returns the time of the next turn.
    pub fn turn(&mut self, now: Now) -> u64 {
        let asks =
            |(_, event): &(usize, Event)| matches!(event, Event::Message(ToAgent::Ask { .. } | ToAgent::RollCall(_)));
        if now.ms >= self.drain.due_ms() || self.events.iter().any(asks) {
            self.drain.run(&mut self.agent, now);
        }
        for (place, event) in self.events.drain(..) {
            let coordinator = &self.links[place].address;
            match event {
                Event::Up => {
                    tracing::debug!(coordinator, "connected");
                    self.agent.link_up(now, place);
                }
                Event::Down(error) => {
                    throttled!(warn, coordinator, %error, "no link to a coordinator");
                    self.agent.link_down(now, place);
                }
                Event::Message(ToAgent::Rejected(reason)) => {
                    throttled!(error, coordinator, ?reason, "a coordinator rejects this agent");
                    self.agent.link_down(now, place);
                    self.links[place].hang_up();
                }
                Event::Message(message) => self.agent.receive(now, place, message),
            }
        }
        if now.ms >= self.chores_ms {
            self.chores(now);
        }
        self.agent.advance(now);
        self.send();
        self.agent.deadline_ms().min(self.drain.due_ms())
    }

    pub fn send(&mut self) {
        let sent_bytes = self.agent.sent_bytes();
        if sent_bytes - std::mem::replace(&mut self.sent_bytes, sent_bytes) >= WORTH_WARMING {
            self.sender.warm();
        }
        for (place, link) in self.links.iter_mut().enumerate() {
            let output = self.agent.output(place);
            if !output.is_empty() {
                link.send(&mut self.codec, &mut self.sender, output);
                output.clear();
            }
        }
    }

    fn chores(&mut self, now: Now) {
        self.chores_ms = now.ms + CHORES_MS;
        for (place, link) in self.links.iter_mut().enumerate() {
            if self.agent.silent_for_ms(place) > Some(LONGEST_SILENCE_MS) {
                throttled!(warn, coordinator = link.address, "hanging up on a silent coordinator");
                self.agent.link_down(now, place);
                link.hang_up();
            }
        }
        if let Some(rules) = self.rules.as_mut().and_then(RulesFile::reload) {
            self.rules_rejected = rules.is_err();
            match rules.map(|rules| self.agent.set_rules(rules)) {
                Ok(()) => tracing::info!("the rules were reloaded"),
                Err(error) => tracing::error!("the old rules stay in force: {error:#}"),
            }
        }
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
            if count > 0 {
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
