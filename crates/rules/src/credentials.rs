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

const COMMANDS: Ends = Ends::new(&["command_args", "command_line"]);
const HTTP_SCHEMES: Ends = Ends::new(&["http", "https", "ws", "wss"]);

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

/// Whether the attribute holds a process's arguments, in one text or in a list.
#[inline]
pub(crate) fn is_command(key: &[u8]) -> bool {
    COMMANDS.end(key)
}

/// False only if [`secrets_in`] finds none. Most texts are short, so this has no call and no branch.
#[inline]
pub(crate) fn may_have_secret(text: &[u8]) -> bool {
    text.iter().fold(false, |has, &byte| has | (byte == b'=') | (byte == b'@') | (byte == b'%'))
}

/// Where the text has a URL's password, or the value of a secret parameter. The parts may overlap: a secret whose end is in
/// doubt has one for each end, since another text may repeat either.
pub(crate) fn secrets_in(text: &[u8], is_hidden_key: impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    secrets_under(0, text, &is_hidden_key)
}

/// For a text from which so many layers of escapes have been removed.
fn secrets_under(layers: u32, text: &[u8], is_hidden_key: &impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    let mut secrets = parameters_in(text, is_hidden_key);
    secrets.extend(passwords_in(text));
    let is_syntax = |&at: &usize| {
        text.get(at..at + 3).is_some_and(|escape| percent_decoded(escape).all(|(_, byte)| b"=@%?&;:".contains(&byte)))
    };
    match memchr::memchr_iter(b'%', text).find(is_syntax) {
        None => {}
        Some(first) if layers == MOST_LAYERS => secrets.push(first..text.len()),
        Some(_) => {
            let inner = secrets_under(layers + 1, &unescaped(text), is_hidden_key);
            let decoded = percent_decoded(if inner.is_empty() { &[] } else { text });
            let places = Vec::from_iter(decoded.map(|(place, _)| place));
            let place_of = |at: usize| places.get(at).copied().unwrap_or(text.len());
            secrets.extend(inner.into_iter().map(|secret| place_of(secret.start)..place_of(secret.end)));
        }
    }
    secrets.retain(|secret| !secret.is_empty());
    secrets
}

/// The secrets among a command's arguments, which are parted by spaces: those of [`secrets_in`] in each, and all of one that
/// follows a flag such as `--password`. `follows_flag` carries that from one item of a list to the next.
pub(crate) fn secrets_in_command(
    text: &[u8],
    follows_flag: &mut bool,
    is_hidden_key: impl Fn(&[u8]) -> bool,
) -> Vec<Range<usize>> {
    let (mut secrets, mut start) = (secrets_in(text, &is_hidden_key), 0);
    let is_secret_name = |name: &[u8]| is_hidden_key(name) || PARAMETERS.end(name);
    for word in text.split(|&byte| byte == b' ') {
        if word.is_empty() {
            start += 1;
            continue;
        }
        let inner = secrets_in(word, &is_hidden_key).into_iter();
        secrets.extend(inner.map(|secret| start + secret.start..start + secret.end));
        let name_len = memchr::memchr(b'=', word).filter(|&len| is_secret_name(&word[..len]));
        let value =
            name_len.map(|len| start + len + 1).or((*follows_flag && !word.starts_with(b"--")).then_some(start));
        // A list's item is one argument, whatever spaces it has. In a line, a value with a space has quotes.
        secrets.extend(value.map(|at| match text.get(at) {
            _ if start == 0 => at..text.len(),
            Some(&quote @ (b'"' | b'\'')) => {
                at + 1..memchr::memchr(quote, &text[at + 1..]).map_or(text.len(), |len| at + 1 + len)
            }
            _ => at..start + word.len(),
        }));
        *follows_flag = word.starts_with(b"-") && !word.contains(&b'=') && is_secret_name(word);
        start += word.len() + 1;
    }
    secrets
}

fn unescaped(text: &[u8]) -> Cow<'_, [u8]> {
    if text.contains(&b'%') { percent_decoded(text).map(|(_, byte)| byte).collect() } else { text.into() }
}

/// The values of the secret parameters whose punctuation is not escaped.
fn parameters_in(text: &[u8], is_hidden_key: &impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    let (mut secrets, mut read, mut hidden_until, mut nested) = (Vec::new(), 0, 0, 0);
    while let Some(sign) = memchr::memchr(b'=', &text[read..]).map(|len| read + len) {
        let start =
            text[read..sign].iter().rposition(|byte| ends_url(byte) || matches!(byte, b'?' | b'&' | b'#' | b';'));
        let start = start.map_or(read, |before| read + before + 1);
        read = sign + 1;
        let name = unescaped(&text[start..sign]);
        let name = innermost_name(&name);
        // A semicolon parts values only where it began this one, as in JDBC's URLs.
        let is_property = matches!(text[..start], [.., b';'] | [.., b';', b' ']);
        // A stack trace's `token=token` follows a space.
        let is_in_url = is_property || !text[..start].last().is_some_and(ends_url);
        if !(is_in_url && (is_hidden_key(name) || PARAMETERS.end(name))) {
            continue;
        }
        let values = value_at(text, read, is_property);
        nested = if sign < hidden_until { nested + 1 } else { 0 };
        hidden_until = values.iter().map(|value| value.end).fold(hidden_until, usize::max);
        secrets.extend(values);
        // A secret inside another has copies of its own. Only the first few are read, which keeps the search linear.
        if nested >= MOST_LAYERS {
            read = read.max(hidden_until);
        }
    }
    secrets
}

/// The readings of the value that begins at `start`. A property's value may hold `&` and `#`, and anything between braces.
fn value_at(text: &[u8], start: usize, is_property: bool) -> Vec<Range<usize>> {
    let until = |ends: &[u8]| {
        let is_end = |&at: &usize| ends_url(&text[at]) || ends.contains(&text[at]) || text[at..].starts_with(AND);
        let end = (start..text.len()).find(is_end).unwrap_or(text.len());
        // What ends a quotation or a sentence is no part of it.
        start..end - text[start..end].iter().rev().take_while(|byte| b"'),.]".contains(byte)).count()
    };
    if !is_property {
        let value = until(b"&#");
        // A route's `{token}` is no secret.
        let is_slot = matches!(&text[value.clone()], [b'{', name @ .., b'}'] if name.iter().all(is_in_a_name));
        return Vec::from_iter((!is_slot).then_some(value));
    }
    let mut values = vec![until(b";&#"), until(b";")];
    if text[start..].starts_with(b"{") {
        // Two closing braces stand for one.
        let mut end = start + 1;
        while end < text.len() && (text[end] != b'}' || text[end..].starts_with(b"}}")) {
            end += if text[end] == b'}' { 2 } else { 1 };
        }
        values.extend([start + 1..end, start..text.len().min(end + 1)]);
    }
    values.dedup();
    values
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

/// The passwords before an `@`, of URLs whose punctuation is not escaped.
fn passwords_in(text: &[u8]) -> Vec<Range<usize>> {
    let (mut secrets, mut start) = (Vec::new(), 0);
    if memchr::memchr(b'@', text).is_none() {
        return secrets;
    }
    for word in text.split(ends_url) {
        let in_text = |secret: Range<usize>| start + secret.start..start + secret.end;
        // A word can list several URLs, each of which ends where the next begins.
        let mut authorities = memmem::find_iter(word, b"://").map(|at| at + 3).peekable();
        while let Some(at) = authorities.next() {
            let url = &word[..authorities.peek().map_or(word.len(), |&next| next)];
            let Some(last_at) = memchr::memrchr(b'@', &url[at..]).map(|len| at + len) else { continue };
            let raw = raw_password_start(url, at).map(|begin| begin..last_at);
            secrets.extend(password_at(url, at).into_iter().chain(raw).map(in_text));
        }
        let oracles = oracle_password_start(word).zip(memchr::memrchr(b'@', word));
        secrets.extend(oracles.map(|(begin, end)| in_text(begin..end)));
        start += word.len() + 1;
        // Oracle takes a password in quotes, which may hold spaces.
        if oracle_password_start(word) == Some(word.len()) && text.get(start - 1) == Some(&b'"') {
            secrets.extend(memchr::memchr(b'"', &text[start..]).map(|len| start..start + len));
        }
    }
    secrets.retain(|secret| !secret.is_empty());
    secrets.dedup();
    secrets
}

fn authority_at(word: &[u8], start: usize) -> &[u8] {
    word[start..].split(|byte| b"/?#".contains(byte)).next().unwrap_or_default()
}

/// The password of a well-formed authority that begins at `start`.
fn password_at(word: &[u8], start: usize) -> Option<Range<usize>> {
    let authority = authority_at(word, start);
    let user = &authority[..memchr::memrchr(b'@', authority)?];
    let secret = memchr::memchr(b':', user).map(|colon| colon + 1).or((user.len() >= SHORTEST_TOKEN).then_some(0))?;
    Some(start + secret..start + user.len())
}

/// A password may hold a raw `/`, `?`, `#` or `@`, so one may begin after any `://name:`. An HTTP URL's port is none.
fn raw_password_start(word: &[u8], start: usize) -> Option<usize> {
    let authority = Some(authority_at(word, start)).filter(|authority| !authority.starts_with(b"["))?;
    let after_colon = memchr::memchr(b':', authority)? + 1;
    let is_port = after_colon < authority.len() && authority[after_colon..].iter().all(u8::is_ascii_digit);
    (!(is_port && HTTP_SCHEMES.end(&word[..start - 3]))).then_some(start + after_colon)
}

/// In `jdbc:oracle:thin:user/password`.
fn oracle_password_start(word: &[u8]) -> Option<usize> {
    let start = memmem::find(word, b"jdbc:")?;
    let slash = start + memchr::memchr2(b'/', b'@', &word[start..])?;
    (word[slash] == b'/' && word[slash - 1] != b':').then_some(slash + 1)
}
