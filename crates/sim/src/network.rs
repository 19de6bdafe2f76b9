//! Links between agents and coordinators. Like TCP, a link keeps order and loses nothing while it lasts: a lost
//! packet is a delay, a partition holds what is sent, and a reset loses whatever was on the way.

use std::collections::VecDeque;

use backtrail_coordinator::Intake;
use backtrail_wire::link::{ToAgent, ToCoordinator};

use crate::agenda::Time;

/// What lies between one host and one coordinator.
#[derive(Clone, Copy, Default)]
pub struct Route {
    /// The link that the agent has open.
    pub link: Option<usize>,
    /// When it next dials.
    pub dials_at: Option<Time>,
    pub up_blocked_until: Time,
    pub down_blocked_until: Time,
}

/// One connection. Each end learns by itself that it is over.
pub struct Link {
    pub host: usize,
    pub coordinator: usize,
    /// The coordinator that relays it, unless it is direct.
    pub via: Option<usize>,
    pub up: Pipe<ToCoordinator>,
    pub down: Pipe<ToAgent>,
    /// The coordinator's end, while it is open.
    pub intake: Option<Intake>,
}

/// One direction of a link.
pub struct Pipe<T> {
    frames: VecDeque<(Time, Frame<T>)>,
}

pub enum Frame<T> {
    Messages(Vec<T>),
    Closed,
}

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        Self { frames: VecDeque::new() }
    }
}

impl<T> Pipe<T> {
    /// Returns when the frame can arrive, which is never before an earlier one.
    pub fn send(&mut self, frame: Frame<T>, arrival: Time) -> Time {
        let arrival = self.last_arrival().map_or(arrival, |last| last.max(arrival));
        self.frames.push_back((arrival, frame));
        arrival
    }

    pub fn last_arrival(&self) -> Option<Time> {
        self.frames.back().map(|&(arrival, _)| arrival)
    }

    pub fn receive(&mut self, now: Time) -> Option<Frame<T>> {
        self.frames.pop_front_if(|(arrival, _)| *arrival <= now).map(|(_, frame)| frame)
    }

    pub fn clear(&mut self) {
        self.frames.clear();
    }
}
