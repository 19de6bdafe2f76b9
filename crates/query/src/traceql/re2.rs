//! TraceQL's patterns have the syntax of Go's RE2. This rewrites them in that of `regex_syntax`, which then finds any mistakes.
//!
//! In RE2, `\d`, `\s`, `\w` and `\b` know only ASCII. A brace that begins no count is a plain character, and so is any escaped sign.
//! Classes do not nest, and have no operators such as `--`.

pub fn translate(mut rest: &str) -> String {
    let mut out = String::new();
    while let Some(next) = take(&mut rest) {
        match next {
            '\\' if rest.starts_with('Q') => {
                let quoted;
                (quoted, rest) = rest[1..].split_once(r"\E").unwrap_or((&rest[1..], ""));
                out.extend(quoted.chars().map(plain));
            }
            '\\' => out += &escape(&mut rest),
            '[' => class(&mut rest, &mut out),
            '{' if !begins_with_count(rest) => out += &plain(next),
            _ => out.push(next),
        }
    }
    out
}

fn take(rest: &mut &str) -> Option<char> {
    let next = rest.chars().next()?;
    *rest = &rest[next.len_utf8()..];
    Some(next)
}

/// A form of the character that means nothing else anywhere.
fn plain(character: char) -> String {
    format!(r"\x{{{:x}}}", u32::from(character))
}

/// Whether the text after a brace begins like `2}`, `2,}` or `2,5}`.
fn begins_with_count(rest: &str) -> bool {
    let is_number = |text: &str| {
        text == "0" || text.starts_with(|first| first != '0') && text.bytes().all(|it| it.is_ascii_digit())
    };
    rest.split_once('}').is_some_and(|(count, _)| {
        let (least, most) = count.split_once(',').unwrap_or((count, ""));
        is_number(least) && (most.is_empty() || is_number(most))
    })
}

/// Takes what follows a backslash.
fn escape(rest: &mut &str) -> String {
    let octal_digits = rest.bytes().take(3).take_while(|digit| matches!(digit, b'0'..=b'7')).count();
    // A single digit other than 0 would be a back-reference.
    if octal_digits > 1 || rest.starts_with('0') {
        let digits;
        (digits, *rest) = rest.split_at(octal_digits);
        return format!(r"\x{{{:x}}}", digits.bytes().fold(0, |sum, digit| 8 * sum + u32::from(digit - b'0')));
    }
    match take(rest) {
        None => r"\".into(),
        Some('d') => "[0-9]".into(),
        Some('D') => "[^0-9]".into(),
        Some('s') => r"[\t\n\f\r ]".into(),
        Some('S') => r"[^\t\n\f\r ]".into(),
        Some('w') => "[0-9A-Za-z_]".into(),
        Some('W') => "[^0-9A-Za-z_]".into(),
        Some(letter @ ('b' | 'B')) => format!(r"(?-u:\{letter})"),
        Some(letter @ ('p' | 'P' | 'x')) => {
            let braced = rest.find('}').filter(|_| rest.starts_with('{')).map(|end| end + 1);
            let argument;
            (argument, *rest) =
                rest.split_at(braced.unwrap_or(rest.floor_char_boundary(1 + usize::from(letter == 'x'))));
            match argument.strip_prefix("{^").filter(|_| letter != 'x') {
                Some(name) => format!(r"[^\{letter}{{{name}]"),
                None => format!(r"\{letter}{argument}"),
            }
        }
        Some(sign) if sign.is_ascii() && !sign.is_ascii_alphanumeric() => plain(sign),
        Some(other) => format!(r"\{other}"),
    }
}

/// Takes what follows a class's opening bracket.
fn class(rest: &mut &str, out: &mut String) {
    let member = |rest: &mut &str| take(rest).map(|next| if next == '\\' { escape(rest) } else { plain(next) });
    out.push('[');
    if rest.starts_with('^') {
        out.extend(take(rest));
    }
    // A bracket that comes first is a member.
    let mut is_first = true;
    while std::mem::take(&mut is_first) || !rest.starts_with(']') {
        if let Some((name, after)) = rest.strip_prefix("[:").and_then(|named| named.split_once(":]")) {
            *out += &format!("[:{name}:]");
            *rest = after;
            continue;
        }
        let Some(low) = member(rest) else { return };
        *out += &low;
        let is_set = low.starts_with('[') || low.starts_with(r"\p") || low.starts_with(r"\P");
        if !is_set && rest.starts_with('-') && !rest.starts_with("-]") {
            out.extend(take(rest));
            out.extend(member(rest));
        }
    }
    out.extend(take(rest));
}

#[test]
fn patterns_mean_what_they_mean_in_go() {
    for (pattern, matching, other) in [
        ("GET /users/{id}", "GET /users/{id}", "GET /users/id"),
        ("a{2}b{1,}c{,2}d{01}", "aabbc{,2}d{01}", "aabbccd"),
        (r"\Q[slug].\E+", "[slug]..", "[slug]x"),
        (r"\<int:id\>", "<int:id>", "int:id"),
        ("[[]", "[", "]"),
        ("[]a]", "]", "b"),
        ("[^]]", "a", "]"),
        ("[+--]", ",", "."),
        ("[a&&b~~]", "&", "c"),
        (r"[\d-z]", "-", "a"),
        (r"[[:alpha:]_-]\x41\x{42}\103", "-ABC", "1ABC"),
        (r"[\x41-\x43]\pL\p{Greek}\p{^Greek}", "Béαa", "Béαα"),
    ] {
        let compiled = super::pattern::Pattern::new(pattern).unwrap_or_else(|problem| panic!("{pattern}: {problem}"));
        assert!(compiled.matches(matching.as_bytes()) && !compiled.matches(other.as_bytes()), "{pattern}");
    }
    for wrong in ["[a", "[", r"a\", r"\1", "[z-a]", r"\xé", r"\p{"] {
        assert!(super::pattern::Pattern::new(wrong).is_err(), "{wrong}");
    }
}
