//! Regular expressions. One must match a whole value, and takes time in proportion to that value's length.

use regex_automata::meta::Regex;
use regex_syntax::ParserBuilder;
use regex_syntax::hir::literal::Extractor;
use regex_syntax::hir::{Dot, Hir, HirKind, Look};

const MOST_COMPILED_BYTES: usize = 128 << 10;
/// For each thread that uses the pattern.
const CACHE_BYTES: usize = 512 << 10;
const MOST_NESTING: u32 = 32;
/// Each costs the index a lookup.
const MOST_LITERALS: usize = 32;

#[derive(Clone, Debug)]
pub struct Pattern {
    regex: Regex,
    /// All the values that match, if they are few.
    pub literals: Option<Vec<Vec<u8>>>,
}

impl Pattern {
    pub fn new(pattern: &str) -> Result<Self, String> {
        let mut parser = ParserBuilder::new().nest_limit(MOST_NESTING).dot_matches_new_line(true).build();
        let body = parser.parse(&super::re2::translate(pattern)).map_err(|error| match error {
            regex_syntax::Error::Parse(error) => format!("the pattern is wrong: {}", error.kind()),
            regex_syntax::Error::Translate(error) => format!("the pattern is wrong: {}", error.kind()),
            _ => "the pattern is wrong".into(),
        })?;
        let found = Extractor::new().limit_total(MOST_LITERALS).extract(&body);
        let literals = found.literals().filter(|_| found.is_exact());
        let literals = literals.map(|all| all.iter().map(|literal| literal.as_bytes().into()).collect());
        let limits = Regex::config().nfa_size_limit(Some(MOST_COMPILED_BYTES)).hybrid_cache_capacity(CACHE_BYTES);
        let regex = Regex::builder().configure(limits).build_from_hir(&anchored(body));
        let too_large = |_| format!("the pattern is too large: it may compile to {} KiB", MOST_COMPILED_BYTES >> 10);
        Ok(Self { regex: regex.map_err(too_large)?, literals })
    }

    #[inline]
    pub fn matches(&self, text: &[u8]) -> bool {
        self.regex.is_match(text)
    }
}

/// The pattern for a whole value. A `.*` at either end takes the place of that anchor, so that `.*text.*` is a plain search for the
/// text. As in Go, it then passes over bytes that are not UTF-8.
fn anchored(body: Hir) -> Hir {
    let is_anything = |part: &Hir| match part.kind() {
        HirKind::Repetition(it) => (it.min, it.max) == (0, None) && *it.sub == Hir::dot(Dot::AnyChar),
        _ => false,
    };
    let parts = if let HirKind::Concat(parts) = body.kind() { &parts[..] } else { std::slice::from_ref(&body) };
    let (start, parts) = match parts {
        [first, rest @ ..] if is_anything(first) && !rest.is_empty() => (Hir::empty(), rest),
        _ => (Hir::look(Look::Start), parts),
    };
    let (parts, end) = match parts {
        [rest @ .., last] if is_anything(last) => (rest, Hir::empty()),
        _ => (parts, Hir::look(Look::End)),
    };
    Hir::concat([&[start], parts, &[end]].concat())
}

#[test]
fn a_pattern_matches_as_it_would_with_both_anchors() {
    for pattern in [".*", ".*b", "b.*", ".*b.*", ".*?b.+", ".*.*", ".*a|b.*", "(?-s).*b.*", ".*^b$.*", "(?i).*B.*", ""]
    {
        let (quick, plain) = (Pattern::new(pattern).unwrap(), Regex::new(&format!("(?s)^(?:{pattern})$")).unwrap());
        for text in ["", "a", "b", "ab", "bc", "abc", "a\nb", "b\n", "ébé"] {
            assert_eq!(quick.matches(text.as_bytes()), plain.is_match(text), "{pattern} on {text:?}");
        }
    }
}
