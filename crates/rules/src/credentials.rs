//! What is hidden unless the rules say otherwise: attributes that hold credentials, and the secrets inside URLs.

use std::borrow::Cow;
use std::ops::Range;

use memchr::memmem;

use crate::escapes::percent_decoded;
use crate::pattern::ending_bit;

/// A user's name that is this long, and has no password, is taken for a token.
const SHORTEST_TOKEN: usize = 32;
/// A URL is searched under this many layers of percent escapes. From where a text has further ones, it is all hidden.
const MOST_LAYERS: u32 = 4;
/// `&`, as Go writes it in JSON.
const AND: &[u8] = br"\u0026";

/// Patterns of keys. They match a key's end, so `gen_ai.usage.input_tokens` stays.
pub const KEYS: [&str; 11] = [
    "*authorization",
    "*cookie",
    "*password",
    "*passwd",
    "*secret",
    "*token",
    "*credentials",
    "*api*key",
    "*secret*key",
    "*private*key",
    "db.connection_string",
];
/// The ends of further names that are secret in a query, such as those of signed URLs.
const PARAMETERS: Ends = Ends::new(&["sig", "signature", "credential", "accesskeyid", "jwt", "pwd"]);
/// The ends of the keys whose values are searched for URLs.
const PLACES: Ends = Ends::new(&[
    "url",
    "uri",
    "url.full",
    "url.original",
    "url.query",
    "query_string",
    "http.target",
    "http.route",
    "referer",
    "location",
    "message",
    "otel.status_description",
    "exception.stacktrace",
]);

/// Texts that another may end in, and their [`ending_bit`]s, which rule out most others at once.
struct Ends(&'static [&'static str], u128);

impl Ends {
    const fn new(ends: &'static [&'static str]) -> Self {
        let (mut bits, mut rest) = (0, ends);
        while let [end, others @ ..] = rest {
            (bits, rest) = (bits | ending_bit(end.as_bytes()), others);
        }
        Self(ends, bits)
    }

    #[inline]
    fn end(&self, text: &[u8]) -> bool {
        let is_end = |end: &&str| {
            text.len().checked_sub(end.len()).is_some_and(|at| text[at..].eq_ignore_ascii_case(end.as_bytes()))
        };
        self.1 & ending_bit(text) != 0 && self.0.iter().any(is_end)
    }
}

#[inline]
pub(crate) fn may_hold_url(key: &[u8]) -> bool {
    PLACES.end(key)
}

/// Whether a name or a message is searched. Names are short, so this has no call and no branch.
#[inline]
pub(crate) fn may_have_url(text: &[u8]) -> bool {
    const SLASH: u8 = 1;
    const MARK: u8 = 2;
    static SIGNS: [u8; 256] = {
        let mut signs = [0; 256];
        (signs[b'/' as usize], signs[b'%' as usize]) = (SLASH, SLASH | MARK);
        (signs[b'?' as usize], signs[b';' as usize], signs[b'@' as usize]) = (MARK, MARK, MARK);
        signs
    };
    text.iter().fold(0, |signs, &byte| signs | SIGNS[usize::from(byte)]) == SLASH | MARK
}

/// False only if [`secrets_in`] finds none.
pub(crate) fn may_have_secret(bytes: &[u8]) -> bool {
    memchr::memchr3(b'=', b'@', b'%', bytes).is_some()
}

/// Where the text has a URL's password, or the value of a secret parameter, in order and with no overlap.
pub(crate) fn secrets_in(text: &[u8], is_hidden_key: impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    secrets_under(0, text, &is_hidden_key)
}

/// For a text from which so many layers of escapes have been removed.
fn secrets_under(layers: u32, text: &[u8], is_hidden_key: &impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    let mut secrets = unescaped_secrets_in(text, is_hidden_key);
    let is_syntax = |&at: &usize| {
        text.get(at..at + 3).is_some_and(|escape| percent_decoded(escape).all(|(_, byte)| b"=@%?&;:".contains(&byte)))
    };
    match memchr::memchr_iter(b'%', text).find(is_syntax) {
        None => {}
        Some(first) if layers == MOST_LAYERS => secrets.push(first..text.len()),
        Some(_) => {
            let inner = secrets_under(layers + 1, &unescaped(text), is_hidden_key);
            let mut places = percent_decoded(text).map(|(place, _)| place).enumerate();
            let mut place_of = |wanted| places.find(|&(at, _)| at == wanted).map_or(text.len(), |(_, place)| place);
            secrets.extend(inner.into_iter().map(|secret| place_of(secret.start)..place_of(secret.end)));
        }
    }
    secrets.retain(|secret| !secret.is_empty());
    secrets.sort_by_key(|secret| secret.start);
    secrets.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        if overlaps {
            earlier.end = earlier.end.max(later.end);
        }
        overlaps
    });
    secrets
}

fn unescaped(text: &[u8]) -> Cow<'_, [u8]> {
    if text.contains(&b'%') { percent_decoded(text).map(|(_, byte)| byte).collect() } else { text.into() }
}

/// The secrets of URLs whose punctuation is not escaped, in any order.
fn unescaped_secrets_in(text: &[u8], is_hidden_key: &impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    let (mut secrets, mut read) = (Vec::new(), 0);
    if memchr::memchr(b'@', text).is_some() {
        secrets.extend(memmem::find_iter(text, b"://").filter_map(|at| password_at(text, at + 3)));
    }
    while let Some(sign) = memchr::memchr(b'=', &text[read..]).map(|len| read + len) {
        let start =
            text[read..sign].iter().rposition(|byte| ends_url(byte) || matches!(byte, b'?' | b'&' | b'#' | b';'));
        let start = start.map_or(read, |before| read + before + 1);
        read = sign + 1;
        let name = unescaped(&text[start..sign]);
        let name = innermost_name(&name);
        // A stack trace's `token=token` follows a space.
        let is_in_url = !text[..start].last().is_some_and(ends_url);
        if is_in_url && (is_hidden_key(name) || PARAMETERS.end(name)) {
            // A semicolon parts values only where it began this one, as in JDBC's URLs.
            let ends: &[u8] = if text[..start].ends_with(b";") { b";&#" } else { b"&#" };
            let is_end = |&at: &usize| ends_url(&text[at]) || ends.contains(&text[at]) || text[at..].starts_with(AND);
            read = (read..text.len()).find(is_end).unwrap_or(text.len());
            // What ends a quotation or a sentence is no part of it, and a route's `{token}` is no secret.
            let closing = text[sign + 1..read].iter().rev().take_while(|byte| b"'),.]".contains(byte)).count();
            let is_slot = matches!(&text[sign + 1..read], [b'{', name @ .., b'}'] if name.iter().all(is_in_a_name));
            secrets.extend((!is_slot).then_some(sign + 1..read - closing));
        }
    }
    secrets
}

fn is_in_a_name(byte: &u8) -> bool {
    byte.is_ascii_alphabetic() || *byte == b'_'
}

fn ends_url(byte: &u8) -> bool {
    matches!(byte, b'"' | b'<' | b'>') || byte.is_ascii_whitespace()
}

/// `password` of `user[password]`.
fn innermost_name(mut name: &[u8]) -> &[u8] {
    if !name.iter().any(|byte| matches!(byte, b'[' | b']' | b'\\')) {
        return name;
    }
    name = name.strip_suffix(b"]").unwrap_or(name);
    for opening in [AND, b"["] {
        name = memmem::rfind(name, opening).map_or(name, |at| &name[at + opening.len()..]);
    }
    name
}

/// Of the authority that begins at `start`.
fn password_at(text: &[u8], start: usize) -> Option<Range<usize>> {
    let authority = text[start..].split(|byte| ends_url(byte) || b"/?#".contains(byte)).next()?;
    let user = &authority[..memchr::memrchr(b'@', authority)?];
    let secret = memchr::memchr(b':', user).map(|colon| colon + 1).or((user.len() >= SHORTEST_TOKEN).then_some(0))?;
    Some(start + secret..start + user.len())
}

pub(crate) fn replace(text: &[u8], secrets: &[Range<usize>], mark: &str) -> Vec<u8> {
    let (mut out, mut copied) = (Vec::new(), 0);
    for secret in secrets {
        out.extend_from_slice(&text[copied..secret.start]);
        out.extend_from_slice(mark.as_bytes());
        copied = secret.end;
    }
    [&out, &text[copied..]].concat()
}
