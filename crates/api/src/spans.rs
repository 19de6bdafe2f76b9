//! A revision's span set, written out piece by piece in bounded memory.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::SpanHead;
use backtrail_pack::{Content, SpanSet};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use crate::reader::{Entries, Opened, held_bytes, offload, unpacked_bytes};
use crate::send::{Client, Reservation};
use crate::{Api, Unavailable};

/// The span set is sized in advance, up to this, since growing it takes half as much memory again.
const MOST_SPANS_EXPECTED: u64 = 1 << 21;
/// The most that the span set takes for each span.
const SET_BYTES_PER_SPAN: u64 = 50;
/// A piece ends with the group that takes it past this size. An entry's output can be thousands of times the entry's
/// size, since each group repeats its resource.
const PIECE_BYTES: usize = 4 << 20;

/// An output format.
pub(crate) trait Render: Send + 'static {
    fn open(&mut self, _out: &mut Vec<u8>) {}

    /// One span or more, which may be malformed.
    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>);

    /// `more` is true if the window's limit left spans out.
    fn close(&mut self, _more: bool, _out: &mut Vec<u8>) {}
}

/// Puts fixed bytes around another format.
pub(crate) struct Framed<R> {
    pub before: Vec<u8>,
    pub inner: R,
    /// Without and with spans left out.
    pub after: [&'static str; 2],
}

impl<R: Render> Render for Framed<R> {
    fn open(&mut self, out: &mut Vec<u8>) {
        out.append(&mut self.before);
        self.inner.open(out);
    }

    fn spans(&mut self, source: &Arc<Source>, spans: &[&[u8]], out: &mut Vec<u8>) {
        self.inner.spans(source, spans, out);
    }

    fn close(&mut self, more: bool, out: &mut Vec<u8>) {
        self.inner.close(more, out);
        out.extend_from_slice(self.after[usize::from(more)].as_bytes());
    }
}

/// Which of a revision's spans are written. The default is all.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Window {
    /// Leaves out the spans that this many entries hold.
    pub after_entries: usize,
    pub span: Option<u64>,
    pub offset: u64,
    pub limit: Option<u64>,
}

impl Window {
    /// How many spans are read to write these.
    fn spans_read(&self, opened: &Opened) -> u64 {
        let last_wanted = self.limit.filter(|_| self.span.is_none()).map(|limit| limit.saturating_add(self.offset));
        opened.outline.spans.min(last_wanted.unwrap_or(u64::MAX))
    }

    fn set_bytes(&self, opened: &Opened) -> u64 {
        self.spans_read(opened).saturating_mul(SET_BYTES_PER_SPAN)
    }

    /// About the most memory that [`render`] holds for these spans, unless it meets an unusually large entry.
    pub fn memory_bytes(&self, opened: &Opened) -> u64 {
        self.set_bytes(opened).saturating_add(opened.working_bytes())
    }
}

struct Writer<R> {
    set: SpanSet,
    window: Window,
    render: R,
    more: bool,
}

impl<R: Render> Writer<R> {
    /// Writes a piece of an entry from one of its groups on. Returns the group with which the next piece begins.
    fn write(&mut self, content: &Content, first: usize, out: &mut Vec<u8>) -> Option<usize> {
        let Window { after_entries, span: id, offset, limit } = &mut self.window;
        let mut chosen = Vec::new();
        for (place, group) in content.spans.iter().enumerate().skip(first) {
            if place > first && out.len() >= PIECE_BYTES {
                return Some(place);
            }
            chosen.clear();
            // Jaeger's format repeats the scope on each span.
            let most = PIECE_BYTES.div_ceil(group.source.scope.len().max(1));
            for span in self.set.add(group) {
                if *after_entries > 0 || id.is_some_and(|id| SpanHead::scan(span).id != id) {
                    continue;
                } else if *offset > 0 {
                    *offset -= 1;
                } else if *limit == Some(0) {
                    self.more = true;
                } else {
                    *limit = limit.map(|left| left - 1);
                    chosen.push(span);
                    if chosen.len() == most {
                        break;
                    }
                }
            }
            if !chosen.is_empty() {
                self.render.spans(&group.source, &chosen, out);
            }
            // The next piece begins with this group again, and the set passes over the spans that were written.
            if chosen.len() == most {
                return Some(place);
            }
        }
        *after_entries = after_entries.saturating_sub(1);
        None
    }
}

/// Gives a revision's entries in turn, and keeps a reservation large enough for them.
///
/// An entry's size is known only once it is loaded. One that is too large is dropped, with those loaded ahead, and is
/// loaded again when there is memory for it. So an answer that waits holds no entry.
struct Loader {
    entries: Entries,
    contents: BoxStream<'static, Result<Content, Unavailable>>,
    given: usize,
    reservation: Option<Arc<Reservation>>,
    /// The largest entry that the reservation allows for.
    largest_bytes: usize,
    set_bytes: u64,
}

impl Loader {
    async fn next(&mut self) -> Result<Option<Content>, Unavailable> {
        loop {
            let Some(content) = self.contents.try_next().await? else { return Ok(None) };
            let bytes = held_bytes(&content);
            let Some(reservation) = self.reservation.as_ref().filter(|_| bytes > self.largest_bytes) else {
                self.given += 1;
                return Ok(Some(content));
            };
            drop(content);
            self.contents = self.entries.contents_from(self.given);
            // With some to spare, since the later entries are likely to be about as large.
            self.largest_bytes = bytes + bytes / 4;
            reservation.renew(self.set_bytes.saturating_add(Entries::working_bytes(self.largest_bytes))).await?;
        }
    }
}

pub(crate) type Pieces = BoxStream<'static, Result<Vec<u8>, Unavailable>>;

/// The output for the revision's entries in turn, in pieces that are each whole in the format. Nothing follows an error.
pub(crate) fn render(opened: &Opened, window: Window, format: impl Render) -> Pieces {
    render_within(None, opened, window, format)
}

/// As [`render`], within a reservation of [`Window::memory_bytes`], which grows if it has to.
pub(crate) fn render_within<R: Render>(
    reservation: Option<Arc<Reservation>>,
    opened: &Opened,
    window: Window,
    mut render: R,
) -> Pieces {
    let mut out = Vec::new();
    render.open(&mut out);
    let set = SpanSet::with_capacity(window.spans_read(opened).min(MOST_SPANS_EXPECTED) as usize);
    let writer = Writer { set, window, render, more: false };
    let (entries, largest_bytes, set_bytes) =
        (opened.entries(), opened.largest_entry_bytes(), window.set_bytes(opened));
    let loader =
        Loader { contents: entries.contents_from(0), entries, given: 0, reservation, largest_bytes, set_bytes };
    let pieces = stream::try_unfold(Some((loader, None, writer, out)), async |state| {
        let Some((mut loader, unfinished, mut writer, mut out)) = state else { return Ok(None) };
        let next = match unfinished {
            _ if writer.more => None,
            None => loader.next().await?.map(|content| (content, 0)),
            unfinished => unfinished,
        };
        let Some((content, first)) = next else {
            writer.render.close(writer.more, &mut out);
            return Ok(Some((out, None)));
        };
        let bytes = unpacked_bytes(&content);
        let write = move || {
            // JSON is nearly twice the size of protobuf.
            out.reserve((2 * bytes).min(PIECE_BYTES));
            let unfinished = writer.write(&content, first, &mut out).map(|next| (content, next));
            (unfinished, writer, out)
        };
        let (unfinished, writer, out) = offload(bytes, write).await;
        Ok(Some((out, Some((loader, unfinished, writer, Vec::new())))))
    });
    pieces.boxed()
}

impl Api {
    /// As [`render`], for one trace in an answer of many. The pieces hold their memory until they are dropped.
    pub(crate) async fn render_listed(
        &self,
        client: &Arc<Client>,
        opened: &Opened,
        window: Window,
        format: impl Render,
    ) -> Result<Pieces, Unavailable> {
        let reservation = Arc::new(self.trace_memory.reserve(client, window.memory_bytes(opened)).await?);
        Ok(render_within(Some(reservation.clone()), opened, window, format).inspect(move |_| _ = &reservation).boxed())
    }
}
