//! What is hidden unless the rules say otherwise: attributes that hold credentials, and the secrets inside URLs.

use std::ops::Range;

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
const PARAMETERS: [&str; 6] = ["sig", "signature", "credential", "accesskeyid", "jwt", "pwd"];
/// The ends of the keys whose values are searched for URLs.
const PLACES: [&str; 11] = [
    "url",
    "uri",
    "url.full",
    "url.original",
    "url.query",
    "query_string",
    "http.target",
    "referer",
    "location",
    "exception.message",
    "exception.stacktrace",
];

fn ends_in_any(text: &[u8], ends: &[&str]) -> bool {
    ends.iter()
        .any(|end| text.len().checked_sub(end.len()).is_some_and(|at| text[at..].eq_ignore_ascii_case(end.as_bytes())))
}

pub(crate) fn may_hold_url(key: &[u8]) -> bool {
    ends_in_any(key, &PLACES)
}

/// False only if [`secrets_in`] finds none, also when `bytes` are joined to others for which it is false.
pub fn may_have_secret(bytes: &[u8]) -> bool {
    memchr::memchr2(b'=', b'@', bytes).is_some()
}

/// Where the text has a URL's password, or the value of a secret parameter, in order and with no overlap.
pub(crate) fn secrets_in(text: &[u8], is_hidden_key: impl Fn(&[u8]) -> bool) -> Vec<Range<usize>> {
    let (mut secrets, mut start) = (Vec::new(), 0);
    for word in text.split(|byte| b"?&#\"<>".contains(byte) || byte.is_ascii_whitespace()) {
        let name = memchr::memchr(b'=', word).map(|len| &word[..len]);
        let secret = match name.filter(|name| is_hidden_key(name) || ends_in_any(name, &PARAMETERS)) {
            Some(name) => Some(name.len() + 1..word.len()),
            None => password_in(word),
        };
        secrets.extend(secret.filter(|it| !it.is_empty()).map(|it| start + it.start..start + it.end));
        start += word.len() + 1;
    }
    secrets
}

/// A user's name with no password is often a token.
fn password_in(url: &[u8]) -> Option<Range<usize>> {
    let start = memchr::memmem::find(url, b"://")? + 3;
    let authority = url[start..].split(|&byte| byte == b'/').next()?;
    let user = &authority[..memchr::memrchr(b'@', authority)?];
    Some(start + memchr::memchr(b':', user).map_or(0, |colon| colon + 1)..start + user.len())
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
