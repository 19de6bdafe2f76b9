//! The requests that are checked: which visits truly ran, and the records that each wrote, in order.

use backtrail_proof::Instant;

pub const HOSTS: usize = 3;
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;

/// A set of a request's records, by their place in [`Request::records`].
pub type Records = u32;

/// What a visit's headers say of its caller. A call is named by its visit and its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    None,
    Outside,
    /// From outside, with a trail that names this host.
    Forged(usize),
    Call(usize, u32),
    /// A call of this visit, whose trail was removed on the way.
    Stripped(usize),
    /// The call's trail came through the stock SDK's visit that is given last.
    Through(usize, u32, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Begin(Caller),
    Span,
    Send(u32),
    Publish(u32),
    /// The reply to a call, from a visit that the caller dialled itself.
    Direct(u32, usize),
    Proxied(u32, usize),
    /// A reply with no trail.
    Bare(u32),
    End,
    /// The agent saw the visit's process die.
    Killed,
    /// A stock SDK begins a visit, which writes no record.
    Unseen,
    /// A stock SDK exports the visit's span, whose parent is this visit's.
    Export(Option<usize>),
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub step: u8,
    pub visit: usize,
    pub op: Op,
}

/// What a trace comes to when no host has lost anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    /// Complete from its facts alone.
    Closed,
    /// Complete after a roll call.
    Complete,
    Incomplete,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub name: &'static str,
    /// Of each visit.
    pub hosts: &'static [usize],
    pub records: Vec<Record>,
    pub steps: u8,
    pub expected: Expected,
    pub stock_host: Option<usize>,
    /// If the operator has declared routes: the visits whose calls can reach the stock host.
    pub routes: Option<&'static [usize]>,
    /// The operator has declared that every call is traced and direct.
    pub all_calls_direct: bool,
}

/// When a step is taken. Roll calls are asked in between.
pub fn moment(step: u8) -> Instant {
    Instant(16 * (i64::from(step) + 1))
}

impl Request {
    fn new(name: &'static str, expected: Expected, hosts: &'static [usize], steps: &[(usize, &[Op])]) -> Self {
        let numbered = (0..).zip(steps);
        let records = numbered.flat_map(|(step, &(visit, ops))| ops.iter().map(move |&op| Record { step, visit, op }));
        let steps = steps.len() as u8;
        Self {
            name,
            hosts,
            records: records.collect(),
            steps,
            expected,
            stock_host: None,
            routes: None,
            all_calls_direct: true,
        }
    }

    pub fn undeclared(self) -> Self {
        Self { all_calls_direct: false, ..self }
    }

    fn with_stock(self, host: usize, routes: Option<&'static [usize]>) -> Self {
        Self { stock_host: Some(host), routes, ..self }
    }

    pub fn select(&self, is_wanted: impl Fn(&Record) -> bool) -> Records {
        self.records.iter().enumerate().filter(|(_, record)| is_wanted(record)).map(|(place, _)| 1 << place).sum()
    }

    pub fn list(&self, records: Records) -> impl Iterator<Item = &Record> {
        self.records.iter().enumerate().filter(move |(place, _)| records >> place & 1 == 1).map(|(_, record)| record)
    }

    pub fn first(&self, visit: usize) -> &Record {
        self.records.iter().find(|record| record.visit == visit).expect("every visit begins")
    }

    /// Otherwise nothing shows when the request began, and a loss from any time counts against it.
    pub fn has_root(&self) -> bool {
        self.records[0].op == Op::Begin(Caller::None)
    }

    pub fn named(name: &str) -> Self {
        Self::all().into_iter().find(|request| request.name == name).expect("the request is listed")
    }

    #[rustfmt::skip]
    pub fn all() -> Vec<Self> {
        use Caller::{Call, Forged, Outside, Stripped, Through};
        use Expected::{Closed, Complete, Incomplete};
        use Op::{Bare, Begin, Direct, End, Export, Killed, Proxied, Publish, Send, Span, Unseen};
        const ROOT: Op = Begin(Caller::None);
        const CALLED: Op = Begin(Call(0, 1));
        vec![
            Self::new("direct", Closed, &[A, B], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, Span]), (1, &[Span, End]), (0, &[Direct(1, 1), End]),
            ]),
            Self::new("chain", Closed, &[A, B, C], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, Send(1)]), (2, &[Begin(Call(1, 1)), End]),
                (1, &[Direct(1, 2), End]), (0, &[Direct(1, 1), End]),
            ]),
            Self::new("copied headers", Complete, &[A, B, C], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (2, &[CALLED, End]), (0, &[Direct(1, 1), End]),
            ]).undeclared(),
            Self::new("retry", Complete, &[A, B, C], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (2, &[CALLED, End]), (0, &[Proxied(1, 2), End]),
            ]),
            Self::new("retry on one host", Complete, &[A, B, B], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (2, &[CALLED, End]), (0, &[Proxied(1, 2), End]),
            ]),
            Self::new("retry after a kill", Incomplete, &[A, B, C], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, Killed]), (2, &[CALLED, End]), (0, &[Proxied(1, 2), End]),
            ]),
            Self::new("late mirror that calls on", Complete, &[A, B, C, B], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (0, &[Proxied(1, 1), End]),
                (2, &[CALLED, Publish(1), End]), (3, &[Begin(Call(2, 1)), End]),
            ]),
            Self::new("redelivery", Complete, &[A, B, B, C], &[
                (0, &[ROOT, Publish(1), End]), (1, &[CALLED, End]), (2, &[CALLED, End]), (3, &[CALLED, End]),
            ]),
            Self::new("stripped trail", Complete, &[A, B, C], &[
                (0, &[ROOT, Send(1), Send(2)]), (1, &[Begin(Stripped(0)), End]), (2, &[Begin(Stripped(0)), End]),
                (0, &[Proxied(1, 1), Bare(2), End]),
            ]),
            Self::new("outside call", Complete, &[A], &[(0, &[ROOT, Send(1)]), (0, &[Bare(1), End])]),
            Self::new("client's retry", Complete, &[A, B, C], &[
                (0, &[Begin(Outside), End]), (1, &[Begin(Outside), Send(1)]), (2, &[Begin(Call(1, 1)), End]),
                (1, &[Direct(1, 2), End]),
            ]),
            Self::new("forged trail", Complete, &[A], &[(0, &[Begin(Forged(C)), End])]),
            Self::new("stock replica", Incomplete, &[A, C, B], &[
                (0, &[ROOT, Send(1)]), (1, &[Unseen]), (2, &[CALLED, End]), (0, &[Proxied(1, 2), End]),
                (1, &[Export(Some(0))]),
            ]).with_stock(C, Some(&[0])),
            Self::new("stock hop", Incomplete, &[A, C, B], &[
                (0, &[ROOT, Send(1)]), (1, &[Unseen]), (2, &[Begin(Through(0, 1, 1)), End]), (0, &[Bare(1), End]),
                (1, &[Export(Some(0))]),
            ]).with_stock(C, None),
            Self::new("stock entry", Incomplete, &[C, A], &[
                (0, &[Unseen]), (1, &[Begin(Stripped(0)), End]), (0, &[Export(None)]),
            ]).with_stock(C, Some(&[])),
            Self::new("stock host off the route", Complete, &[A, B], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (0, &[Proxied(1, 1), End]),
            ]).with_stock(C, Some(&[])),
            Self::new("stock host behind a mirror", Incomplete, &[A, A, B, C], &[
                (0, &[ROOT, Send(1)]), (1, &[CALLED, End]), (0, &[Proxied(1, 1), End]),
                (2, &[CALLED, Publish(1), End]), (3, &[Unseen]),
            ]).with_stock(C, Some(&[2])),
        ]
    }
}
