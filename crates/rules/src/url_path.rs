//! The forms in which a name or a message may repeat the path of a URL.

/// The path of a URL or a request's target, as it was sent and decoded, where those differ from `text`.
pub fn forms(text: &[u8]) -> Vec<Vec<u8>> {
    let after_scheme = || text.strip_prefix(b"http://").or_else(|| text.strip_prefix(b"https://"));
    let Some(rest) = Some(text).filter(|text| text.starts_with(b"/")).or_else(after_scheme) else { return Vec::new() };
    let rest = rest.split(|byte| b"?#".contains(byte)).next().unwrap_or_default();
    let path = &rest[rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len())..];
    let mut forms = vec![path.to_vec(), decoded(path)];
    forms.dedup();
    forms.retain(|form| form != text);
    forms
}

fn decoded(mut path: &[u8]) -> Vec<u8> {
    let (mut out, digit) = (Vec::new(), |byte: &u8| char::from(*byte).to_digit(16));
    while let [first, rest @ ..] = path {
        let escaped = match path {
            [b'%', high, low, rest @ ..] => {
                digit(high).zip(digit(low)).map(|(high, low)| ((high << 4 | low) as u8, rest))
            }
            _ => None,
        };
        let byte;
        (byte, path) = escaped.unwrap_or((*first, rest));
        out.push(byte);
    }
    out
}
