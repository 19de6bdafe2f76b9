//! The current span, for code that is not handed one.

use std::cell::RefCell;
use std::pin::Pin;
use std::task::{self, Poll};
use std::{mem, thread};

use pin_project_lite::pin_project;

use crate::span::{Context, Span};

thread_local! {
    static CURRENT: RefCell<Span> = RefCell::new(Span::default());
}

/// Exchanges `span` with the current one. Moving a span in and out touches no shared counter.
#[inline]
pub(crate) fn swap(span: &mut Span) {
    let _ = CURRENT.try_with(|current| current.try_borrow_mut().map(|mut current| mem::swap(&mut *current, span)));
}

/// Swaps back when it is dropped.
struct Swapped<'a>(&'a mut Span);

impl<'a> Swapped<'a> {
    #[inline]
    fn new(span: &'a mut Span) -> Self {
        swap(span);
        Self(span)
    }
}

impl Drop for Swapped<'_> {
    #[inline]
    fn drop(&mut self) {
        swap(self.0);
        if thread::panicking() {
            self.0.fail_unless_failed("panicked");
        }
    }
}

/// Edits the current span. Outside a visit, and inside `edit` itself, that is a span which records nothing.
#[inline]
pub fn with_current<T>(edit: impl FnOnce(&mut Span) -> T) -> T {
    edit(Swapped::new(&mut Span::default()).0)
}

/// The context of the current span, to take into a task or thread.
#[inline]
pub fn current() -> Context {
    with_current(|span| span.context())
}

/// Begins a child of the current span.
#[inline]
pub fn span(name: &str) -> Span {
    with_current(|parent| parent.span(name))
}

impl Span {
    /// Runs `work` with this as the current span.
    #[inline]
    pub fn in_scope<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let _swapped = Swapped::new(self);
        work()
    }
}

pub trait InSpan: Future + Sized {
    /// Makes a span, or a context, current whenever this future runs. The span ends when the future does.
    fn in_span(self, span: impl Into<Span>) -> Traced<Self> {
        Traced { future: self, span: span.into() }
    }
}

impl<F: Future> InSpan for F {}

pin_project! {
    /// See [`InSpan::in_span`].
    pub struct Traced<F> {
        #[pin]
        future: F,
        span: Span,
    }
}

impl<F: Future> Future for Traced<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, task: &mut task::Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let poll = this.span.in_scope(|| this.future.poll(task));
        if poll.is_ready() {
            *this.span = Span::default();
        }
        poll
    }
}
