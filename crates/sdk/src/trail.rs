//! Splicing the text of trails, as plugins/trail-format.md specifies. Nothing here decodes a crumb.

use std::net::SocketAddr;

use arrayvec::ArrayVec;
use backtrail_model::TraceId;
use backtrail_model::trail::{
    CRUMB_LEN, MAX_CRUMBS, MAX_PASSED_CRUMBS, Signature, TRACESTATE_KEY, UNKNOWN_CRUMB, VERSION,
};

use crate::text::{Characters, HEX, HeaderText, number_to_hex, only, to_hex};
use crate::w3c::MAX_TRACESTATE_LEN;

pub type CrumbText = [u8; CRUMB_LEN];
/// The crumbs that follow a host's own in its reply.
pub type Others = ArrayVec<CrumbText, { MAX_CRUMBS - 1 }>;
/// The last hex digits of a calling span's ID. A reply repeats them, so that one from a cache can be told.
pub type Echo = [u8; ECHO_LEN];

const ECHO_LEN: usize = 8;
pub const MAX_ADDRESS_LEN: usize = 128;
pub const MAX_REPLY_LEN: usize = 1 + MAX_CRUMBS * CRUMB_LEN + ECHO_LEN + 1 + MAX_ADDRESS_LEN;
/// The characters of a crumb that name its host.
const HOST_LEN: usize = 8;
const BASE64URL: Characters<5> = [(b'A', b'Z'), (b'a', b'z'), (b'0', b'9'), (b'-', b'-'), (b'_', b'_')];

/// What a visit's calls carry after its own crumb: the entry, the caller, then the earlier hosts. Every place is
/// initialised, so that it can be copied whole.
#[derive(Clone, Default)]
pub struct Passed {
    count: usize,
    crumbs: [CrumbText; MAX_PASSED_CRUMBS],
}

impl Passed {
    pub fn text(&self) -> &str {
        str::from_utf8(self.crumbs[..self.count].as_flattened()).unwrap_or_default()
    }

    /// Undoes [`Passed::text`].
    pub fn from_text(text: &str) -> Self {
        let (mut passed, crumbs) = (Self::default(), text.as_bytes().as_chunks().0.iter());
        for (place, crumb) in passed.crumbs.iter_mut().zip(crumbs.filter(|crumb| is_base64url(*crumb))) {
            (*place, passed.count) = (*crumb, passed.count + 1);
        }
        passed
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        self.count = 0;
    }

    /// Takes the crumbs of a `bt` value, and returns its text up to the last that counts. If the value is not valid,
    /// the count stays as it was.
    #[inline(always)]
    pub fn read<'a>(&mut self, value: &'a [u8]) -> Option<&'a [u8]> {
        let (span, rest) = value.strip_prefix(&[VERSION])?.split_first_chunk::<16>()?;
        let all = match rest {
            [_, _, _, _, _, _, _, _, b'.', all @ ..] if only(rest.first_chunk::<8>()?, HEX) => all,
            _ => after_number(rest)?,
        };
        let (mut rest, mut count) = (all, 0);
        while let Some((crumb, after)) = rest.split_first_chunk() {
            only(crumb, BASE64URL).then_some(())?;
            if let Some(place) = self.crumbs.get_mut(count) {
                *place = *crumb;
            }
            (rest, count) = (after, count + 1);
        }
        if count == 0 || !only(span, HEX) || !(rest.is_empty() || is_base64url(rest)) {
            return None;
        }
        if count > 1 {
            self.crumbs[0].copy_from_slice(&all[CRUMB_LEN..2 * CRUMB_LEN]);
            self.crumbs[1].copy_from_slice(&all[..CRUMB_LEN]);
        }
        self.count = count.min(self.crumbs.len());
        value.get(..value.len() - all.len() + count.min(MAX_CRUMBS) * CRUMB_LEN)
    }
}

/// Of a valid `bt` value.
#[inline(always)]
pub fn echo_of(trail: &[u8]) -> Echo {
    trail[..17].last_chunk().copied().unwrap_or_default()
}

/// Whether a valid `bt` value names a span whose ID begins with [the mark](backtrail_model::trail::is_marked).
#[inline(always)]
pub fn has_marked_span(trail: &[u8]) -> bool {
    trail[1..].starts_with(b"b7ac")
}

/// What follows a call's number and its dot.
#[cold]
#[inline(never)]
fn after_number(text: &[u8]) -> Option<&[u8]> {
    let digits = text.iter().take(9).position(|&byte| !only(&[byte], HEX)).filter(|&digits| digits > 0)?;
    text[digits..].strip_prefix(b".")
}

/// The address, if any, after characters that are too few for a crumb.
#[cold]
#[inline(never)]
fn after_part_of_crumb(text: &[u8]) -> Option<&[u8]> {
    let mut parts = text.splitn(2, |&byte| byte == b'.');
    is_base64url(parts.next()?).then(|| parts.next().unwrap_or_default())
}

#[cold]
#[inline(never)]
fn is_base64url(text: &[u8]) -> bool {
    only(text, BASE64URL)
}

/// Our member of an outbound `tracestate`. With `digits` of a known length, every write has a known place.
#[inline(always)]
pub fn down(
    span: u64,
    digits: &[u8],
    own: &CrumbText,
    passed: &Passed,
    signature: Option<Signature>,
) -> HeaderText<MAX_TRACESTATE_LEN> {
    let mut out = HeaderText::default();
    out.push(TRACESTATE_KEY.as_bytes());
    out.push(&[b'=', VERSION]);
    out.push(&number_to_hex(span));
    out.push(digits);
    out.push(b".");
    out.push(own);
    out.push_start(passed.crumbs.as_flattened(), passed.count * CRUMB_LEN);
    if let Some(signature) = signature {
        out.push(&signature);
    }
    out
}

/// A valid response trail.
#[derive(Clone, Copy)]
pub struct Back<'a> {
    /// Up to the last crumb that counts.
    pub text: &'a [u8],
    crumbs: &'a [CrumbText],
    address: &'a [u8],
}

impl<'a> Back<'a> {
    /// `None` also if it answers a call of another span than `span`.
    #[inline]
    pub fn parse(header: &'a [u8], span: u64) -> Option<Self> {
        let rest = header.strip_prefix(&[VERSION])?;
        // Crumbs are passed over whole, so that the dot is nearly always the next byte.
        let (crumbs, _) = rest.as_chunks();
        let whole = crumbs.iter().take_while(|crumb: &&CrumbText| only(*crumb, BASE64URL)).count();
        let address = match &rest[whole * CRUMB_LEN..] {
            _ if whole == 0 => return None,
            [b'.', address @ ..] | address @ [] => address,
            longer => match longer.split_first_chunk::<ECHO_LEN>() {
                Some((echo, [b'.', address @ ..] | address @ [])) if whole <= MAX_CRUMBS && !echo.contains(&b'.') => {
                    number_to_hex(span).ends_with(echo).then_some(address)?
                }
                _ => after_part_of_crumb(longer)?,
            },
        };
        let crumbs = &crumbs[..whole.min(MAX_CRUMBS)];
        Some(Self { text: &header[..1 + crumbs.len() * CRUMB_LEN], crumbs, address })
    }

    /// Whether it is the reply to a stray trail, from a visit that is in `trace` after all. Its server then only has
    /// another key or none, and the reply says nothing.
    #[inline]
    pub fn is_stray_in(self, trace: TraceId) -> bool {
        self.crumbs[0] == UNKNOWN_CRUMB && self.address == to_hex(trace.0).as_flattened()
    }

    /// Adds the hosts that `served` does not name yet, while there is room.
    #[inline]
    pub fn add_to(self, served: &mut Others, own: &CrumbText) {
        for crumb in self.crumbs {
            if crumb != own && *crumb != UNKNOWN_CRUMB && !served.contains(crumb) && served.try_push(*crumb).is_err() {
                return;
            }
        }
    }

    /// Whether the replier listens on the very address that was dialled. A loopback address means the same
    /// socket only on the same host: elsewhere it is two sidecars.
    pub fn proves_direct(self, dialled: &str, own: &CrumbText) -> bool {
        if self.address.is_empty()
            || !(self.address == dialled.as_bytes() || self.address.eq_ignore_ascii_case(dialled.as_bytes()))
        {
            return false;
        }
        let starts = |start: &str| dialled.get(..start.len()).is_some_and(|text| text.eq_ignore_ascii_case(start));
        let loopback = starts("127.")
            || starts("localhost:")
            || (starts("[")
                && dialled.parse::<SocketAddr>().is_ok_and(|address| address.ip().to_canonical().is_loopback()));
        !loopback || (*own != UNKNOWN_CRUMB && own[..HOST_LEN] == self.crumbs[0][..HOST_LEN])
    }
}

/// The reply to a stray trail. It names no host, and has the visit's trace ID in the place of an address.
#[cold]
pub fn write_stray_back(out: &mut HeaderText<MAX_REPLY_LEN>, echo: &Echo, trace: TraceId) {
    write_back(out, &UNKNOWN_CRUMB, &[], echo, to_hex(trace.0).as_flattened());
}

/// An address that is too long or not printable is left out.
#[inline]
pub fn write_back(
    out: &mut HeaderText<MAX_REPLY_LEN>,
    own: &CrumbText,
    served: &[CrumbText],
    echo: &Echo,
    address: &[u8],
) {
    out.push(&[VERSION]);
    out.push(own);
    out.push(served.as_flattened());
    out.push(echo);
    if (1..=MAX_ADDRESS_LEN).contains(&address.len()) && only(address, [(b'!', b'~')]) {
        out.push(b".");
        out.push(address);
    }
}
