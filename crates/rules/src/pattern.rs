//! Names with wildcards.

use serde::Deserialize;

/// Text in which `*` stands for any run of characters. The default matches everything.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "String")]
pub struct Pattern {
    /// The text between the stars; never empty.
    parts: Vec<String>,
}

impl From<String> for Pattern {
    fn from(text: String) -> Self {
        Self { parts: text.split('*').map(String::from).collect() }
    }
}

impl Default for Pattern {
    fn default() -> Self {
        String::from("*").into()
    }
}

impl std::fmt::Display for Pattern {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.parts.join("*"))
    }
}

impl Pattern {
    pub fn matches(&self, text: &[u8]) -> bool {
        self.matches_by(text, |a, b| a == b)
    }

    pub fn is_any(&self) -> bool {
        self.parts.len() > 1 && self.parts.iter().all(String::is_empty)
    }

    /// Whether it matches all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.matches(other.to_string().as_bytes())
    }

    /// Whether it matches the service with its namespace or without.
    pub fn matches_service(&self, full_name: &str) -> bool {
        backtrail_model::service::names(full_name.as_bytes()).any(|name| self.matches(name))
    }

    pub fn matches_any_case(&self, text: &[u8]) -> bool {
        self.matches_by(text, <[u8]>::eq_ignore_ascii_case)
    }

    /// It has the [`ending_bit`] of every text that the pattern matches, in any case.
    pub fn ending_bits(&self) -> u128 {
        self.parts.last().map_or(u128::MAX, |last| ending_bit(last.as_bytes()))
    }

    fn matches_by(&self, text: &[u8], same: impl Fn(&[u8], &[u8]) -> bool) -> bool {
        let [first, middle @ .., last] = &self.parts[..] else { return same(text, self.parts[0].as_bytes()) };
        let Some(middle_len) = text.len().checked_sub(first.len() + last.len()) else { return false };
        let (head, rest) = text.split_at(first.len());
        let (mut rest, tail) = rest.split_at(middle_len);
        same(head, first.as_bytes())
            && same(tail, last.as_bytes())
            && middle.iter().filter(|part| !part.is_empty()).all(|part| {
                let place = rest.windows(part.len()).position(|window| same(window, part.as_bytes()));
                place.inspect(|place| rest = &rest[place + part.len()..]).is_some()
            })
    }
}

/// A bit that stands for the text's last two bytes, or every bit if it is shorter.
#[inline]
pub const fn ending_bit(text: &[u8]) -> u128 {
    let [.., before, last] = text else { return u128::MAX };
    1 << (before.to_ascii_lowercase().wrapping_mul(29).wrapping_add(last.to_ascii_lowercase()) % 128)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stands_for_any_run() {
        for (pattern, text, expected) in [
            ("a", "a", true),
            ("a", "ab", false),
            ("", "a", false),
            ("*", "", true),
            ("a*a", "a", false),
            ("GET /*/x*", "GET /v1/x", true),
            ("*b**c*", "abxc", true),
            ("*c*b*", "abxc", false),
        ] {
            assert_eq!(Pattern::from(pattern.to_owned()).matches(text.as_bytes()), expected, "{pattern} {text}");
        }
    }
}
