//! Guessing a span's next attribute from the one before it.
//!
//! A service writes its attributes in the same order every time, and most have the same length. One vector comparison
//! with the attribute that came next last time then takes the place of parsing it and of looking up its head.

use wide::u8x16;

/// The bytes of an attribute that a guess holds.
pub const WINDOW: usize = 32;
const SLOTS: usize = 128;

/// How an attribute divides. The offsets count from its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    /// The end of its head, which is its key and the lengths around that.
    pub value: usize,
    pub end: usize,
    /// The head's place in the dictionary, if that is known.
    pub head: Option<u16>,
    /// The slot for what follows it.
    pub next: u8,
}

pub enum Guessed {
    Wrong,
    Head(Shape),
    /// With the attribute's place in the dictionary.
    Whole(Shape, u16),
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Guess {
    bytes: [u8x16; 2],
    /// A bit for each byte that must match. Zero if there is no such guess.
    head_bits: u32,
    whole_bits: u32,
    end: u32,
    head: Option<u16>,
    whole: u16,
    value: u8,
    next: u8,
}

#[derive(Debug)]
pub struct Guesses(Box<[Guess; SLOTS]>);

impl Default for Guesses {
    fn default() -> Self {
        Self(Box::new([Guess::default(); SLOTS]))
    }
}

#[inline(always)]
fn vectors(window: &[u8; WINDOW]) -> [u8x16; 2] {
    let (halves, _) = window.as_chunks();
    [u8x16::from_array(halves[0]), u8x16::from_array(halves[1])]
}

#[inline(always)]
fn first_bits(len: usize) -> u32 {
    if len <= WINDOW { ((1_u64 << len) - 1) as u32 } else { 0 }
}

/// The slot for what follows the field that has this name or key.
#[inline(always)]
pub fn slot_after(name: &[u8]) -> u8 {
    let last = name.last_chunk().map_or(0, |&last| u32::from_le_bytes(last));
    ((last ^ name.len() as u32).wrapping_mul(0x9e37_79b9) >> 24) as u8
}

impl Guesses {
    #[inline(always)]
    pub fn check(&self, slot: u8, window: &[u8; WINDOW]) -> Guessed {
        let (guess, [low, high]) = (&self.0[usize::from(slot) % SLOTS], vectors(window));
        let differ = !(low.simd_eq(guess.bytes[0]).to_bitmask() | high.simd_eq(guess.bytes[1]).to_bitmask() << 16);
        let shape = Shape { value: guess.value.into(), end: guess.end as usize, head: guess.head, next: guess.next };
        if guess.head_bits == 0 || differ & guess.head_bits != 0 {
            Guessed::Wrong
        } else if guess.whole_bits != 0 && differ & guess.whole_bits == 0 {
            Guessed::Whole(shape, guess.whole)
        } else {
            Guessed::Head(shape)
        }
    }

    /// `whole` is the attribute's place in the dictionary.
    #[inline(always)]
    pub fn learn(&mut self, slot: u8, window: &[u8; WINDOW], shape: Shape, whole: Option<u16>) {
        self.0[usize::from(slot) % SLOTS] = Guess {
            bytes: vectors(window),
            head_bits: first_bits(shape.value),
            whole_bits: whole.map_or(0, |_| first_bits(shape.end)),
            end: shape.end as u32,
            head: shape.head,
            whole: whole.unwrap_or(0),
            value: shape.value as u8,
            next: shape.next,
        };
    }
}
