//! A revision's span set, written out piece by piece in bounded memory.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use backtrail_model::Source;
use backtrail_model::proto::SpanHead;
use backtrail_pack::{Content, SpanSet};
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Unavailable;
use crate::reader::{Opened, offload};

/// An answer up to this size is sent whole, so that a failure can still change its status.
const WHOLE_ANSWER_BYTES: usize = 1 << 20;
/// Reading a trace takes up to 50 bytes a span, so only a few traces of more spans than this are read at a time.
const GIANT_SPANS: u64 = 50_000;
pub(crate) const GIANT_READS: usize = 8;
/// The span set is sized in advance, up to this, since growing it takes half as much memory again.
const MOST_SPANS_EXPECTED: u64 = 1 << 21;
const GIANT_WAIT: Duration = Duration::from_secs(10);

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

struct Writer<R> {
    set: SpanSet,
    window: Window,
    render: R,
    more: bool,
    _permit: Option<OwnedSemaphorePermit>,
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
pub(crate) async fn render<R: Render>(
    opened: &Opened,
    window: Window,
    mut render: R,
    giant_reads: &Arc<Semaphore>,
) -> Result<Pieces, Unavailable> {
    let last_wanted = window.limit.filter(|_| window.span.is_none()).map(|limit| limit.saturating_add(window.offset));
    let expected = opened.outline.spans.min(last_wanted.unwrap_or(u64::MAX));
    let permit = if expected > GIANT_SPANS {
        let permit = tokio::time::timeout(GIANT_WAIT, giant_reads.clone().acquire_owned()).await;
        let busy = || Unavailable(format!("this node is already sending {GIANT_READS} very large traces"));
        Some(permit.ok().and_then(Result::ok).ok_or_else(busy)?)
    } else {
        None
    };
    let mut out = Vec::new();
    render.open(&mut out);
    let set = SpanSet::with_capacity(expected.min(MOST_SPANS_EXPECTED) as usize);
    let writer = Writer { set, window, render, more: false, _permit: permit };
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
    Ok(pieces.boxed())
}

/// A response body that cannot be taken for whole unless it is.
///
/// A failure breaks the connection, but a proxy may hide that. So each piece's last byte is held back until the next
/// piece is ready, and an answer that stops early stops inside a protobuf field or a frame.
pub(crate) async fn body(
    pieces: impl Stream<Item = Result<Vec<u8>, Unavailable>> + Send + 'static,
) -> Result<Body, Unavailable> {
    let (mut pieces, mut first) = (pieces.boxed(), Vec::new());
    while first.len() <= WHOLE_ANSWER_BYTES {
        match pieces.try_next().await? {
            Some(piece) if first.is_empty() => first = piece,
            Some(piece) => first.extend_from_slice(&piece),
            None => return Ok(first.into()),
        }
    }
    let pieces = stream::iter([Ok(first)]).chain(pieces);
    let held_back = stream::try_unfold(Some((pieces, None)), async |state| {
        let Some((mut pieces, held)) = state else { return Ok::<_, Unavailable>(None) };
        let next = pieces.try_next().await.inspect_err(|error| tracing::warn!(%error, "an answer was cut short"))?;
        let Some(mut piece) = next else { return Ok(Some((Vec::from_iter(held), None))) };
        piece.splice(..0, held);
        let held = piece.pop();
        Ok(Some((piece, Some((pieces, held)))))
    });
    Ok(Body::from_stream(held_back.try_filter(|piece| std::future::ready(!piece.is_empty()))))
}
