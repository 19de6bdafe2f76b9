//! A revision's span set, written out piece by piece in bounded memory.

use std::sync::Arc;

use backtrail_model::Source;
use backtrail_model::proto::SpanHead;
use backtrail_pack::{Content, SpanSet};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use crate::reader::{Opened, offload};
use crate::send::Client;
use crate::{Api, Unavailable};

/// The span set is sized in advance, up to this, since growing it takes half as much memory again.
const MOST_SPANS_EXPECTED: u64 = 1 << 21;
/// The most that the span set takes for each span.
const SET_BYTES_PER_SPAN: u64 = 50;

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

    /// About the most memory that [`render`] holds for these spans.
    pub fn memory_bytes(&self, opened: &Opened) -> u64 {
        self.spans_read(opened).saturating_mul(SET_BYTES_PER_SPAN).saturating_add(opened.working_bytes())
    }
}

struct Writer<R> {
    set: SpanSet,
    window: Window,
    render: R,
    more: bool,
}

impl<R: Render> Writer<R> {
    fn write(&mut self, content: &Content, out: &mut Vec<u8>) {
        let Window { after_entries, span: id, offset, limit } = &mut self.window;
        let mut chosen = Vec::new();
        for group in &content.spans {
            chosen.clear();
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
                }
            }
            if !chosen.is_empty() {
                self.render.spans(&group.source, &chosen, out);
            }
        }
        *after_entries = after_entries.saturating_sub(1);
    }
}

pub(crate) type Pieces = BoxStream<'static, Result<Vec<u8>, Unavailable>>;

/// The output for each of the revision's entries in turn. Nothing follows an error.
pub(crate) fn render<R: Render>(opened: &Opened, window: Window, mut render: R) -> Pieces {
    let mut out = Vec::new();
    render.open(&mut out);
    let set = SpanSet::with_capacity(window.spans_read(opened).min(MOST_SPANS_EXPECTED) as usize);
    let writer = Writer { set, window, render, more: false };
    let pieces = stream::try_unfold(Some((opened.contents(), writer, out)), async |state| {
        let Some((mut contents, mut writer, mut out)) = state else { return Ok(None) };
        let content = if writer.more { None } else { contents.try_next().await? };
        let Some(content) = content else {
            writer.render.close(writer.more, &mut out);
            return Ok(Some((out, None)));
        };
        let bytes = content.size();
        let write = move || {
            // JSON is nearly twice the size of protobuf.
            out.reserve(2 * bytes);
            writer.write(&content, &mut out);
            (writer, out)
        };
        let (writer, out) = offload(bytes, write).await;
        Ok(Some((out, Some((contents, writer, Vec::new())))))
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
        let reservation = self.trace_memory.reserve(client, window.memory_bytes(opened)).await?;
        Ok(render(opened, window, format).inspect(move |_| _ = &reservation).boxed())
    }
}
