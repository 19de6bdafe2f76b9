//! A template, and the ways between a span and its values.

use std::ops::Range;

use backtrail_model::cursor::Cursor;
use backtrail_model::proto::{self, Fields, SpanHead, Value, read_varint, varint_len, write_varint};
use backtrail_model::record::Malformed;

use crate::FIXED_LEN;
use crate::field::{Field, MOST_FIELDS, Role, Scanned, head_place, same, tag, take_number, take_sized};
use crate::rests::Rests;
use crate::slots::{Places, SlotRef};
use crate::text::{self, Text};

/// The fields, keys and recurring text of many spans. Equal templates have equal bytes on every host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Template {
    bytes: Box<[u8]>,
    pub(crate) slots: Box<[Slot]>,
    id: u64,
    rests: Rests,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Slot {
    pub role: Role,
    pub tag: u8,
    pub has_rest: bool,
    pub in_event: bool,
    pub key: Range<u16>,
    pub constant: Range<u16>,
}

impl Slot {
    #[inline(always)]
    fn take_rest<'a>(&self, values: &mut &'a [u8]) -> Result<Text<'a>, Malformed> {
        let rest =
            if tag::has_length(self.tag) { Text::take(values) } else { take_number(self.tag, values).map(Text::Raw) };
        rest.ok_or(Malformed)
    }
}

/// One field of a span, put together from its slot and the values.
pub(crate) struct Filled<'a> {
    role: Role,
    tag: u8,
    in_event: bool,
    key: &'a [u8],
    constant: &'a [u8],
    rest: Text<'a>,
    /// For an ID or time, its content as a little-endian number.
    word: u64,
}

impl Template {
    /// No template is longer. Nor, therefore, does a span outgrow twice its values by more than this and its tags.
    pub const MAX_LEN: usize = 32 << 10;

    /// Checks a template that may have come from anywhere.
    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        let slots = (bytes.len() <= Self::MAX_LEN).then(|| parse_slots(bytes)).flatten().ok_or(Malformed)?;
        Ok(Self { bytes: bytes.into(), rests: Rests::of(&slots), slots: slots.into(), id: Self::id_of(bytes) })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// A hash of its bytes. It tells templates apart unless somebody has made two collide on purpose.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub(crate) fn id_of(bytes: &[u8]) -> u64 {
        xxhash_rust::xxh3::xxh3_64(bytes)
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        128 + self.bytes.len() + size_of_val(&*self.slots)
    }

    /// Appends the slot for a field, with the first `kept` bytes of its content and a rest, or else with all of it.
    pub(crate) fn write_slot(field: &Field<'_>, kept: Option<usize>, out: &mut Vec<u8>) {
        let kept = if field.role == Role::EventTime { Some(0) } else { kept };
        out.extend_from_slice(&[field.role as u8, field.tag, kept.is_some().into()]);
        for part in [field.key, &field.content[..kept.unwrap_or(field.content.len())]] {
            write_varint(out, part.len() as u64);
            out.extend_from_slice(part);
        }
    }

    #[inline(always)]
    pub(crate) fn part(&self, range: &Range<u16>) -> &[u8] {
        &self.bytes[range.start.into()..range.end.into()]
    }

    /// The part of the field at this place that is in the template.
    #[inline(always)]
    pub(crate) fn constant(&self, place: usize) -> Option<&[u8]> {
        Some(self.part(&self.slots.get(place)?.constant))
    }

    /// Writes the span's values, if it fits.
    pub(crate) fn encode(&self, span: &Scanned<'_>, values: &mut Cursor<'_>) -> Option<()> {
        let [id, parent, start, end] = span.head;
        (self.slots.len() == span.fields.len()).then_some(())?;
        [id, parent, start].into_iter().try_for_each(|word| values.put(word.to_le_bytes()))?;
        write_time(end, start, values)?;
        for (slot, field) in self.slots.iter().zip(&span.fields) {
            let constant = self.part(&slot.constant);
            let (first, rest) = field.content.split_at_checked(constant.len())?;
            let is_same = (slot.role, slot.tag) == (field.role, field.tag)
                && same(self.part(&slot.key), field.key)
                && same(constant, first);
            is_same.then_some(())?;
            match slot.role {
                _ if !slot.has_rest => rest.is_empty().then_some(()),
                Role::EventTime => write_time(u64::from_le_bytes(*rest.first_chunk()?), start, values),
                _ => write_rest(slot.role, slot.tag, rest, rest.len(), values),
            }?;
        }
        Some(())
    }

    /// Passes on each field in order.
    #[inline(always)]
    fn fill<'a>(&'a self, values: &'a [u8], each: impl FnMut(Filled<'a>)) -> Result<(), Malformed> {
        let (fixed, rests) = split_fixed(values)?;
        self.fill_rests(fixed, rests, each)
    }

    #[inline(always)]
    fn fill_rests<'a>(
        &'a self,
        [id, parent, start]: [u64; 3],
        mut values: &'a [u8],
        mut each: impl FnMut(Filled<'a>),
    ) -> Result<(), Malformed> {
        let take_time = |values: &mut &[u8]| read_varint(values).map(|offset| start.wrapping_add(unzigzag(offset)));
        let head = [id, parent, start, take_time(&mut values).ok_or(Malformed)?];
        for slot in &self.slots {
            let (mut rest, mut word) = (Text::Raw(&[]), 0);
            match slot.role {
                Role::Head => word = head[head_place(slot.tag).ok_or(Malformed)?],
                Role::EventTime => word = take_time(&mut values).ok_or(Malformed)?,
                _ if !slot.has_rest => {}
                _ => rest = slot.take_rest(&mut values)?,
            }
            let (&Slot { role, tag, in_event, .. }, key) = (slot, self.part(&slot.key));
            each(Filled { role, tag, in_event, key, constant: self.part(&slot.constant), rest, word });
        }
        values.is_empty().then_some(()).ok_or(Malformed)
    }

    /// Appends the span as OTLP. After an error `out` is as it was.
    pub fn decode(&self, values: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let (fixed, rests) = split_fixed(values)?;
        self.decode_rests(fixed, rests, out)
    }

    pub(crate) fn decode_rests(&self, fixed: [u64; 3], rests: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        let (before, mut event_start) = (out.len(), 0);
        out.reserve(self.bytes.len() + 2 * (FIXED_LEN + rests.len()));
        let filled = self.fill_rests(fixed, rests, |field| field.write_in_span(&mut event_start, out));
        filled.inspect_err(|_| out.truncate(before))
    }

    /// Appends a span of this template's fields as OTLP, with other contents. `head` is the span's ID, parent, start and
    /// end, each read as a little-endian number. `content` gives in two parts what each slot that
    /// [has content](Role::has_content) holds, by its place.
    #[inline]
    pub fn assemble<'a>(
        &'a self,
        head: [u64; 4],
        mut content: impl FnMut(usize) -> (&'a [u8], Text<'a>),
        out: &mut Vec<u8>,
    ) {
        let mut event_start = 0;
        for (place, &Slot { role, tag, in_event, ref key, .. }) in self.slots.iter().enumerate() {
            let (constant, rest) = if role.has_content() { content(place) } else { (&[][..], Text::Raw(&[])) };
            let word = if role == Role::Head { head_place(tag).map_or(0, |place| head[place]) } else { 0 };
            let role = if role == Role::EventTime { Role::Plain } else { role };
            Filled { role, tag, in_event, key: self.part(key), constant, rest, word }
                .write_in_span(&mut event_start, out);
        }
    }

    /// What [`SpanHead::scan`] gives for the decoded span.
    pub fn head<'a>(&'a self, values: &'a [u8]) -> Result<SpanHead<'a>, Malformed> {
        let mut head = SpanHead::default();
        self.fill(values, |field| match (field.role, field.tag) {
            _ if field.in_event => {}
            (Role::Head, tag::SPAN_ID) => head.id = field.word.swap_bytes(),
            (Role::Head, tag::PARENT) => head.parent = field.word.swap_bytes(),
            (Role::Head, tag::START) => head.start_unix_ns = field.word,
            (Role::Head, tag::END) => head.end_unix_ns = field.word,
            (Role::Plain, tag::NAME) => head.name = field.plain_content(),
            (Role::Plain, tag::KIND) => head.kind = read_varint(&mut field.plain_content()).unwrap_or(0) as u8,
            (Role::Plain, tag::STATUS) => head.read_status(field.plain_content()),
            _ => {}
        })?;
        Ok(head)
    }

    /// Passes on the slots at these places, each with its rest. It refuses the same values as [`Template::decode`].
    #[inline]
    pub fn pick<'a>(
        &'a self,
        mut places: Places,
        values: &'a [u8],
        mut each: impl FnMut(SlotRef<'a>, Text<'a>),
    ) -> Result<(), Malformed> {
        let (_, mut values) = split_fixed(values)?;
        read_varint(&mut values).ok_or(Malformed)?;
        for (place, slot) in self.slots.iter().enumerate() {
            let rest = match slot.role {
                _ if !slot.has_rest => Text::Raw(&[]),
                Role::EventTime => read_varint(&mut values).map(|_| Text::Raw(&[])).ok_or(Malformed)?,
                _ => slot.take_rest(&mut values)?,
            };
            if places.take_first() {
                each(self.slot(place), rest);
            }
        }
        values.is_empty().then_some(()).ok_or(Malformed)
    }

    /// Whether [`Template::decode`] takes these values.
    #[inline]
    pub fn fits(&self, values: &[u8]) -> bool {
        self.rests.fit(values).unwrap_or_else(|| self.pick(Places::default(), values, |_, _| ()).is_ok())
    }

    /// Appends as OTLP only the fields at these places, which must be plain fields or attributes outside any event.
    pub fn decode_only(&self, places: Places, values: &[u8], out: &mut Vec<u8>) -> Result<(), Malformed> {
        self.pick(places, values, |SlotRef { role, tag, in_event, key, constant, .. }, rest| {
            Filled { role, tag, in_event, key, constant, rest, word: 0 }.write(out);
        })
    }

    /// Passes on the key of each of the span's own attributes that has a value, and the one field of its `AnyValue`.
    pub fn attributes(&self, values: &[u8], mut each: impl FnMut(&[u8], (u32, Value<'_>))) -> Result<(), Malformed> {
        let mut any_value = Vec::new();
        self.fill(values, |field| {
            if field.role == Role::Attribute && !field.in_event {
                any_value.clear();
                field.write_content(&mut any_value);
                Fields::new(&any_value).for_each(|value| each(field.key, value));
            }
        })
    }
}

impl<'a> Filled<'a> {
    /// A plain field or an attribute that has all its content in one piece.
    #[inline(always)]
    pub fn whole(&Field { role, tag, key, content }: &Field<'a>, in_event: bool) -> Self {
        Self { role, tag, in_event, key, constant: content, rest: Text::Raw(&[]), word: 0 }
    }

    /// Appends a plain field or an attribute as OTLP.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        if self.role == Role::Plain { self.write_content(out) } else { self.write_attribute(out) }
    }

    /// Appends any field as OTLP. `event_start` keeps where the open event's content begins.
    #[inline(always)]
    fn write_in_span(&self, event_start: &mut usize, out: &mut Vec<u8>) {
        match self.role {
            Role::Plain | Role::Attribute => self.write(out),
            Role::Head | Role::EventTime => Self::write_word(self.tag, self.word, out),
            Role::EventStart => {
                out.extend_from_slice(&[tag::EVENT, 0]);
                *event_start = out.len();
            }
            Role::EventEnd => proto::finish_length(out, *event_start),
        }
    }

    /// Appends an ID or a time as OTLP.
    #[inline(always)]
    pub fn write_word(tag: u8, word: u64, out: &mut Vec<u8>) {
        out.push(tag);
        out.extend(tag::has_length(tag).then_some(8));
        out.extend_from_slice(&word.to_le_bytes());
    }

    /// A plain field is all in the template or all in the values, so that it can be borrowed.
    fn plain_content(&self) -> &'a [u8] {
        match self.rest {
            Text::Raw(rest) if self.constant.is_empty() => rest,
            _ => self.constant,
        }
    }

    /// The bytes that [`Filled::write_content`] appends.
    #[inline(always)]
    fn tagged_len(&self) -> usize {
        let len = self.constant.len() + self.rest.len();
        varint_len(self.tag.into()) + if tag::has_length(self.tag) { sized_len(len) } else { len }
    }

    /// Appends the content, after its tag and any length.
    #[inline(always)]
    fn write_content(&self, out: &mut Vec<u8>) {
        write_varint(out, self.tag.into());
        if tag::has_length(self.tag) {
            write_varint(out, (self.constant.len() + self.rest.len()) as u64);
        }
        out.extend_from_slice(self.constant);
        self.rest.append_to(out);
    }

    #[inline(always)]
    fn write_attribute(&self, out: &mut Vec<u8>) {
        let value_len = if self.tag == tag::NO_VALUE { 0 } else { self.tagged_len() };
        out.push(if self.in_event { tag::EVENT_ATTRIBUTE } else { tag::ATTRIBUTE });
        write_varint(out, (2 + sized_len(self.key.len()) + sized_len(value_len)) as u64);
        proto::write_field(out, (tag::KEY >> 3).into(), Value::Bytes(self.key));
        out.push(tag::VALUE);
        write_varint(out, value_len as u64);
        if value_len > 0 {
            self.write_content(out);
        }
    }
}

/// The ID, parent and start with which values begin, each read as a little-endian number, and what follows them.
#[inline(always)]
fn split_fixed(values: &[u8]) -> Result<([u64; 3], &[u8]), Malformed> {
    let (fixed, rests) = values.split_at_checked(FIXED_LEN).ok_or(Malformed)?;
    Ok(([0, 1, 2].map(|place| u64::from_le_bytes(fixed.as_chunks().0[place])), rests))
}

fn parse_slots(bytes: &[u8]) -> Option<Vec<Slot>> {
    let (mut slots, mut rest, mut in_event) = (Vec::new(), bytes, false);
    while let Some(&[role, tag, has_rest @ (0 | 1)]) = rest.first_chunk() {
        rest = &rest[3..];
        let (role, has_rest) = (*Role::ALL.get(usize::from(role))?, has_rest == 1);
        let mut take_range = || {
            let (len, end) = (take_sized(&mut rest)?.len(), bytes.len() - rest.len());
            Some((end - len) as u16..end as u16)
        };
        let (key, constant) = (take_range()?, take_range()?);
        let mut number = &bytes[constant.start.into()..constant.end.into()];
        let is_sound = match role {
            Role::Attribute if tag::has_length(tag) => true,
            Role::Plain | Role::Attribute if has_rest => constant.is_empty() && matches!(tag & 7, 0 | 1 | 2 | 5),
            Role::Plain | Role::Attribute => {
                tag::has_length(tag) || take_number(tag, &mut number).is_some() && number.is_empty()
            }
            _ if !constant.is_empty() || has_rest != (role == Role::EventTime) => false,
            Role::Head => head_place(tag).is_some() && !in_event,
            Role::EventTime => tag == tag::EVENT_TIME && in_event,
            Role::EventStart | Role::EventEnd => tag == tag::EVENT && in_event == (role == Role::EventEnd),
        };
        if !is_sound || tag < 8 || role != Role::Attribute && !key.is_empty() || slots.len() == MOST_FIELDS {
            return None;
        }
        slots.push(Slot { role, tag, has_rest, in_event, key, constant });
        in_event ^= matches!(role, Role::EventStart | Role::EventEnd);
    }
    (rest.is_empty() && !in_event).then_some(slots)
}

/// The length of `len` bytes with their length before them.
#[inline(always)]
fn sized_len(len: usize) -> usize {
    varint_len(len as u64) + len
}

/// Writes the part of a field's content that is not in its template, which is the first `len` bytes of `ample`.
#[inline(always)]
pub(crate) fn write_rest(role: Role, tag: u8, ample: &[u8], len: usize, values: &mut Cursor<'_>) -> Option<()> {
    if tag::has_length(tag) {
        text::write(ample, len, role == Role::Attribute, values)
    } else {
        values.put_start(ample, len)
    }
}

#[inline(always)]
pub(crate) fn write_time(time: u64, start: u64, values: &mut Cursor<'_>) -> Option<()> {
    values.put_varint(usize::try_from(zigzag(time.wrapping_sub(start))).ok()?)
}

#[inline(always)]
pub fn zigzag(difference: u64) -> u64 {
    difference << 1 ^ (difference as i64 >> 63) as u64
}

#[inline(always)]
pub fn unzigzag(zigzag: u64) -> u64 {
    zigzag >> 1 ^ (zigzag & 1).wrapping_neg()
}
