//! A trace's spans on their way from agents to a pack: one buffer, in the form in which they arrived.

use std::any::Any;
use std::fmt::Debug;
use std::sync::Arc;

use crate::fetch::{fetch, fetch_end};
use crate::{Source, SpanGroup};

/// A buffer begins with room for a usual trace: 12 visits and 40 spans.
const USUAL_BYTES: usize = 4 << 10;
const USUAL_GROUPS: usize = 16;

/// The source of a group of spans, with whatever their bytes need to become OTLP.
pub trait Origin: Any + Debug + Send + Sync {
    fn source(&self) -> &Source;

    fn into_source(self: Arc<Self>) -> Arc<Source>;

    /// Appends a group's spans as [`SpanGroup::bytes`] holds them.
    fn append_otlp(&self, group: &[u8], out: &mut Vec<u8>);
}

/// The origin of spans that are OTLP already.
impl Origin for Source {
    fn source(&self) -> &Source {
        self
    }

    fn into_source(self: Arc<Self>) -> Arc<Source> {
        self
    }

    fn append_otlp(&self, group: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(group);
    }
}

/// All of a group of spans but its bytes.
#[derive(Clone, Debug)]
pub struct GroupHead {
    pub origin: Arc<dyn Origin>,
    pub count: u32,
    /// About the spans' length as OTLP.
    pub size: u32,
}

impl GroupHead {
    pub fn to_otlp(&self, bytes: &[u8]) -> SpanGroup {
        let mut otlp = Vec::with_capacity(bytes.len());
        self.origin.append_otlp(bytes, &mut otlp);
        SpanGroup { source: Arc::clone(&self.origin).into_source(), count: self.count, bytes: otlp.into() }
    }
}

/// Two buffers are equal if they give the same OTLP.
#[derive(Clone, Debug, Default)]
pub struct SpanBuffer {
    /// The groups' bytes, end to end.
    bytes: Vec<u8>,
    /// Each group's head, and the length of its bytes.
    groups: Vec<(GroupHead, usize)>,
    size: usize,
}

impl SpanBuffer {
    /// The [memory](Self::memory) that a group takes besides its bytes.
    pub const GROUP_BYTES: usize = size_of::<(GroupHead, usize)>();

    pub fn with_capacity(groups: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), groups: Vec::with_capacity(groups), size: 0 }
    }

    #[inline]
    pub fn push(&mut self, head: GroupHead, bytes: &[u8]) {
        if self.groups.capacity() == 0 {
            self.groups.reserve(USUAL_GROUPS);
            self.bytes.reserve(USUAL_BYTES.max(bytes.len()));
        }
        self.size += head.size as usize;
        self.bytes.extend_from_slice(bytes);
        self.groups.push((head, bytes.len()));
    }

    #[inline]
    pub fn groups(&self) -> impl ExactSizeIterator<Item = (&GroupHead, &[u8])> + Clone {
        let mut end = 0;
        self.groups.iter().map(move |(head, len)| {
            end += len;
            (head, &self.bytes[end - len..end])
        })
    }

    pub fn to_otlp(&self) -> Vec<SpanGroup> {
        self.groups().map(|(head, bytes)| head.to_otlp(bytes)).collect()
    }

    /// About the spans' length as OTLP, in which allowances and a trace's limits are counted.
    pub fn size(&self) -> usize {
        self.size
    }

    /// The length of the spans in the form in which they are held.
    pub fn held_len(&self) -> usize {
        self.bytes.len()
    }

    /// The bytes that the buffer has allocated. Origins are shared between traces, and do not count.
    pub fn memory(&self) -> usize {
        self.bytes.capacity() + self.groups.capacity() * Self::GROUP_BYTES
    }

    /// Frees the spare room. It copies, since an allocator may keep a block that is only asked to shrink.
    pub fn shrink_to_fit(&mut self) {
        if self.bytes.capacity() - self.bytes.len() > self.bytes.len() / 8 {
            self.bytes = self.bytes.to_vec();
        }
        if self.groups.capacity() - self.groups.len() > self.groups.len() / 2 {
            self.groups = self.groups.split_off(0);
        }
    }

    /// Prefetches the places where the next group will go.
    pub fn fetch_ends(&self) {
        fetch_end(&self.groups);
        fetch_end(&self.bytes);
    }

    pub fn fetch_heads(&self) {
        fetch(&self.groups[..]);
    }

    pub fn fetch_bytes(&self) {
        fetch(&self.bytes[..]);
    }
}

impl PartialEq for SpanBuffer {
    fn eq(&self, other: &Self) -> bool {
        self.to_otlp() == other.to_otlp()
    }
}

impl Eq for SpanBuffer {}

impl FromIterator<SpanGroup> for SpanBuffer {
    fn from_iter<I: IntoIterator<Item = SpanGroup>>(groups: I) -> Self {
        let split = |SpanGroup { source, count, bytes }: SpanGroup| {
            (GroupHead { origin: source, count, size: bytes.len() as u32 }, bytes)
        };
        groups.into_iter().map(split).collect()
    }
}

impl<B: AsRef<[u8]>> FromIterator<(GroupHead, B)> for SpanBuffer {
    fn from_iter<I: IntoIterator<Item = (GroupHead, B)>>(groups: I) -> Self {
        let mut buffer = Self::default();
        groups.into_iter().for_each(|(head, bytes)| buffer.push(head, bytes.as_ref()));
        buffer
    }
}

impl From<Vec<SpanGroup>> for SpanBuffer {
    fn from(groups: Vec<SpanGroup>) -> Self {
        groups.into_iter().collect()
    }
}
