//! A shape's spans as OTLP bytes with gaps, which is the quick way from a span to its values.
//!
//! Matching compares whole runs of constant fields at once, and looks only inside the fields that vary. It writes the
//! same values as [`crate::Template`] does for a scanned span, and any span that it declines can still go that way.

use arrayvec::ArrayVec;
use backtrail_model::cursor::{Cursor, SLACK};
use backtrail_model::proto::{Value, write_field, write_varint};
use wide::{bytemuck, u8x16};

use crate::FIXED_LEN;
use crate::field::{Field, Role, head_place, same, tag, take_number};
use crate::shape::{Keep, Shape};
use crate::template::{Filled, write_rest, write_time};

/// A shape with more fields that choose its template has no pattern.
const MOST_CHOOSERS: usize = 12;

/// The part of each choosing field that belongs in the span's template.
pub type Choices<'a> = ArrayVec<&'a [u8], MOST_CHOOSERS>;

#[derive(Debug, Default)]
pub struct Pattern {
    steps: Vec<Step>,
    /// Each step's run, key and common start, end to end, then the run after the last step, and [`SLACK`].
    bytes: Vec<u8>,
}

/// A run of constant bytes that ends with a field's tag, and that field.
#[derive(Clone, Copy, Debug)]
struct Step {
    run_len: u32,
    key_len: u16,
    common_len: u16,
    role: Role,
    tag: u8,
    keep: Keep,
    /// For an ID or time: its [`head_place`], and whether it is the later of the two times.
    head_place: u8,
    completes_times: bool,
}

impl Pattern {
    /// For spans with these fields, each with how much of it is kept and what all its values begin with.
    pub fn new<'a>(fields: impl Iterator<Item = (&'a Field<'a>, Keep, &'a [u8])>) -> Option<Self> {
        let (mut pattern, mut run_start, mut in_event) = (Self::default(), 0, false);
        let (mut choosers, mut times) = (0, 0);
        for (field @ &Field { role, tag, key, .. }, keep, common) in fields {
            let (bytes, outer_tag) = (&mut pattern.bytes, if in_event { tag::EVENT_ATTRIBUTE } else { tag::ATTRIBUTE });
            match role {
                Role::Plain | Role::Attribute if keep == Keep::Constant => {
                    Filled::whole(field, in_event).write(bytes);
                    continue;
                }
                Role::Attribute => bytes.push(outer_tag),
                Role::EventEnd => {}
                _ => write_varint(bytes, tag.into()),
            }
            bytes.extend((role == Role::Head && tag::has_length(tag)).then_some(8));
            let (run_len, key_start) = ((bytes.len() - run_start) as u32, bytes.len());
            if role == Role::Attribute {
                write_field(bytes, (tag::KEY >> 3).into(), Value::Bytes(key));
                bytes.push(tag::VALUE);
            }
            let (key_len, common) = (bytes.len() - key_start, if keep == Keep::Common { common } else { &[] });
            bytes.extend_from_slice(common);
            run_start = bytes.len();
            let is_time = role == Role::Head && !tag::has_length(tag);
            times += usize::from(is_time);
            in_event ^= matches!(role, Role::EventStart | Role::EventEnd);
            choosers += usize::from(keep.chooses());
            if role == Role::EventTime && times < 2 || role == Role::Attribute && tag >= 0x80 {
                return None;
            }
            let (key_len, common_len) = (key_len.try_into().ok()?, common.len() as u16);
            let (head_place, completes_times) = (head_place(tag).unwrap_or(0) as u8, is_time && times == 2);
            pattern.steps.push(Step { run_len, key_len, common_len, role, tag, keep, head_place, completes_times });
        }
        pattern.bytes.extend([0; SLACK]);
        (times == 2 && choosers <= MOST_CHOOSERS).then_some(pattern)
    }

    /// Writes the span's values, if it matches.
    #[inline(always)]
    pub fn encode<'a>(
        &self,
        shape: &Shape,
        span: &'a [u8],
        choices: &mut Choices<'a>,
        values: &mut Cursor<'_>,
    ) -> Option<()> {
        let (mut reader, mut head, mut event_end) = (Reader { span, at: 0, wanted: &self.bytes }, [0; 4], 0);
        values.put([0; FIXED_LEN])?;
        for step in &self.steps {
            reader.expect(step.run_len as usize)?;
            let len = if step.role == Role::Attribute {
                reader.attribute(step)?
            } else if step.role == Role::Head {
                head[usize::from(step.head_place) % 4] = reader.word()?;
                if step.completes_times {
                    // Some writers put a field that varies before the times. Its rest belongs after the duration.
                    let early = values.len() - FIXED_LEN;
                    write_time(head[3], head[2], values)?;
                    if early > 0 {
                        values.written_from(FIXED_LEN)?.rotate_left(early);
                    }
                }
                continue;
            } else if step.role == Role::Plain {
                reader.content_len(step.tag)?
            } else {
                reader.event_part(step.role, head[2], &mut event_end, values)?;
                continue;
            };
            let end = reader.at + len;
            let content = span.get(reader.at..end)?;
            if step.keep == Keep::Common {
                reader.expect(step.common_len.into())?;
            } else if step.keep == Keep::Whole {
                choices.try_push(content).ok()?;
                reader.at = end;
                continue;
            } else {
                let choice = shape.choice_of(choices.len(), content);
                choices.try_push(choice).ok()?;
                reader.at += choice.len();
            }
            write_rest(step.role, step.tag, span.get(reader.at..)?, end.checked_sub(reader.at)?, values)?;
            reader.at = end;
        }
        let fixed = [head[0], head[1], head[2]].map(u64::to_le_bytes);
        values.written_from(0)?.get_mut(..FIXED_LEN)?.copy_from_slice(fixed.as_flattened());
        same(span.get(reader.at..)?, &reader.wanted[..reader.wanted.len() - SLACK]).then_some(())
    }
}

/// A place in a span, and what is left of the pattern's bytes.
struct Reader<'a> {
    span: &'a [u8],
    at: usize,
    wanted: &'a [u8],
}

impl Reader<'_> {
    /// Passes over the pattern's next `len` bytes, if the span has them. Most runs take one comparison of a fixed size.
    #[inline(always)]
    fn expect(&mut self, len: usize) -> Option<()> {
        if len == 0 {
            return Some(());
        }
        let rest = self.span.get(self.at..)?;
        let is_same = match (rest.first_chunk::<SLACK>(), self.wanted.first_chunk::<SLACK>()) {
            (Some(&found), Some(&wanted)) if len <= SLACK => {
                let [found, wanted]: [[u8x16; 2]; 2] = bytemuck::cast([found, wanted]);
                let equal = found[0].simd_eq(wanted[0]).to_bitmask() | found[1].simd_eq(wanted[1]).to_bitmask() << 16;
                equal.trailing_ones() as usize >= len
            }
            _ => same(rest.get(..len)?, self.wanted.get(..len)?),
        };
        (self.at, self.wanted) = (self.at + len, self.wanted.get(len..)?);
        is_same.then_some(())
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.at += 1;
        self.span.get(self.at - 1).copied()
    }

    /// A length below 16 KiB.
    #[inline(always)]
    fn len(&mut self) -> Option<usize> {
        match self.byte()? {
            len @ ..0x80 => Some(len.into()),
            low => self.byte().filter(|&high| high < 0x80).map(|high| usize::from(low & 0x7f) | usize::from(high) << 7),
        }
    }

    #[inline(always)]
    fn word(&mut self) -> Option<u64> {
        self.at += 8;
        Some(u64::from_le_bytes(*self.span.get(self.at - 8..)?.first_chunk()?))
    }

    /// Moves from after a field's tag to its content.
    #[inline(always)]
    fn content_len(&mut self, tag: u8) -> Option<usize> {
        if tag::has_length(tag) { self.len() } else { Some(take_number(tag, &mut self.span.get(self.at..)?)?.len()) }
    }

    /// Moves from after an attribute's tag to the content of its value, and returns the length of that.
    #[inline(always)]
    fn attribute(&mut self, step: &Step) -> Option<usize> {
        let pair_end = self.len()? + self.at;
        self.expect(step.key_len.into())?;
        let value_end = self.len()? + self.at;
        let len = (self.byte()? == step.tag).then(|| self.content_len(step.tag))??;
        (pair_end == value_end && value_end == self.at + len).then_some(len)
    }

    #[inline(always)]
    fn event_part(&mut self, role: Role, start: u64, event_end: &mut usize, values: &mut Cursor<'_>) -> Option<()> {
        match role {
            Role::EventStart => self.len().map(|len| *event_end = self.at + len),
            Role::EventTime => write_time(self.word()?, start, values),
            _ => (self.at == *event_end).then_some(()),
        }
    }
}
