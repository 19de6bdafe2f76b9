//! A shape's spans as OTLP bytes with gaps, which is the quick way from a span to its values.
//!
//! Matching compares whole runs of constant fields at once, and looks only inside the fields that vary. It writes the
//! same values as [`crate::Template`] does for a scanned span, and any span that it declines can still go that way.

use arrayvec::ArrayVec;
use backtrail_model::proto::{Value, write_field, write_varint};

use crate::FIXED_LEN;
use crate::field::{Field, Role, head_place, same, tag, take_content, take_sized};
use crate::shape::{Keep, Shape};
use crate::template::{write_rest, write_time};

/// A shape with more fields that choose its template has no pattern.
const MOST_CHOOSERS: usize = 12;

/// The part of each choosing field that belongs in the span's template.
pub type Choices<'a> = ArrayVec<&'a [u8], MOST_CHOOSERS>;

#[derive(Debug, Default)]
pub struct Pattern {
    steps: Vec<Step>,
    /// Each step's run, key and common start, end to end, and then the run after the last step.
    bytes: Vec<u8>,
    /// The place of the step that reads the later of the span's two times.
    times_known: usize,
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
                    write_constant(field, outer_tag, bytes);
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
            if role == Role::Head && !tag::has_length(tag) {
                (times, pattern.times_known) = (times + 1, pattern.steps.len());
            }
            in_event ^= matches!(role, Role::EventStart | Role::EventEnd);
            choosers += usize::from(keep.chooses());
            if role == Role::EventTime && times < 2 || role == Role::Attribute && tag >= 0x80 {
                return None;
            }
            let (key_len, common_len) = (key_len.try_into().ok()?, common.len() as u16);
            pattern.steps.push(Step { run_len, key_len, common_len, role, tag, keep });
        }
        (times == 2 && choosers <= MOST_CHOOSERS).then_some(pattern)
    }

    /// Appends the span's values if it matches. Otherwise it may append anything.
    #[inline(always)]
    pub fn encode<'a>(
        &self,
        shape: &Shape,
        mut span: &'a [u8],
        choices: &mut Choices<'a>,
        values: &mut Vec<u8>,
    ) -> Option<()> {
        let (start, mut head, mut bytes, mut after_event) = (values.len(), [0; 4], &self.bytes[..], &span[..0]);
        values.extend_from_slice(&[0; FIXED_LEN]);
        for (place, step) in self.steps.iter().enumerate() {
            expect(&mut span, bytes.split_off(..step.run_len as usize)?)?;
            let content = match step.role {
                Role::Attribute => {
                    let mut pair = take_sized(&mut span)?;
                    expect(&mut pair, bytes.split_off(..step.key_len.into())?)?;
                    let mut value = take_sized(&mut pair)?;
                    let content =
                        (*value.split_off_first()? == step.tag).then(|| take_content(step.tag, &mut value))?;
                    content.filter(|_| pair.is_empty() && value.is_empty())?
                }
                Role::Plain => take_content(step.tag, &mut span)?,
                Role::Head => {
                    head[head_place(step.tag)?] = take_word(&mut span)?;
                    if place == self.times_known {
                        // Some writers put a field that varies before the times. Its rest belongs after the duration.
                        let early = values.len() - start - FIXED_LEN;
                        write_time(head[3], head[2], values);
                        if early > 0 {
                            values[start + FIXED_LEN..].rotate_left(early);
                        }
                    }
                    continue;
                }
                Role::EventTime => {
                    write_time(take_word(&mut span)?, head[2], values);
                    continue;
                }
                Role::EventStart => {
                    (span, after_event) = (take_sized(&mut span)?, span);
                    continue;
                }
                Role::EventEnd => {
                    span = span.is_empty().then_some(after_event)?;
                    continue;
                }
            };
            let mut rest = content;
            match step.keep {
                Keep::Whole | Keep::Constant => {
                    choices.try_push(content).ok()?;
                    continue;
                }
                Keep::Start | Keep::Family => {
                    choices.try_push(rest.split_off(..shape.choice_of(choices.len(), content).len())?).ok()?
                }
                Keep::Common => expect(&mut rest, bytes.split_off(..step.common_len.into())?)?,
            }
            write_rest(step.role, step.tag, rest, values);
        }
        let fixed = [head[0], head[1], head[2]].map(u64::to_le_bytes);
        values[start..][..FIXED_LEN].copy_from_slice(fixed.as_flattened());
        same(span, bytes).then_some(())
    }
}

fn write_constant(field: &Field<'_>, outer_tag: u8, out: &mut Vec<u8>) {
    let mut tagged = Vec::new();
    write_varint(&mut tagged, field.tag.into());
    if tag::has_length(field.tag) {
        write_varint(&mut tagged, field.content.len() as u64);
    }
    tagged.extend_from_slice(field.content);
    if field.role == Role::Plain {
        return out.extend(tagged);
    }
    let mut pair = Vec::new();
    write_field(&mut pair, (tag::KEY >> 3).into(), Value::Bytes(field.key));
    write_field(&mut pair, (tag::VALUE >> 3).into(), Value::Bytes(&tagged));
    write_field(out, (outer_tag >> 3).into(), Value::Bytes(&pair));
}

#[inline(always)]
fn expect(bytes: &mut &[u8], wanted: &[u8]) -> Option<()> {
    same(bytes.split_off(..wanted.len())?, wanted).then_some(())
}

#[inline(always)]
fn take_word(bytes: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?))
}
