//! Cutting a query into tokens.

use std::ops::Range;

/// Longer signs come before those that they begin with.
const SIGNS: [&str; 37] = [
    "&>>", "&<<", "!>>", "!<<", "&&", "||", ">>", "<<", ">=", "<=", "!=", "=~", "!~", "==", "&>", "&<", "&~", "!>",
    "!<", "{", "}", "(", ")", ",", "|", "=", "<", ">", "!", "~", "+", "-", "*", "/", "%", "^", "&",
];

const UNITS_NS: [(&str, i128); 7] = [
    ("ns", 1),
    ("us", 1_000),
    ("µs", 1_000),
    ("ms", 1_000_000),
    ("s", 1_000_000_000),
    ("m", 60_000_000_000),
    ("h", 3_600_000_000_000),
];

#[derive(Clone, Debug, PartialEq)]
pub enum Token {
    Sign(&'static str),
    /// A field, a keyword or a function, without any quotes that it had.
    Word(String),
    Text(String),
    /// Numbers have no sign yet.
    Integer(i128),
    Double(f64),
    DurationNs(i128),
    End,
}

/// The byte at which a query is wrong, and what is wrong.
pub type Problem = (usize, String);

/// Each token with its bytes. The last is [`Token::End`].
pub fn tokens(query: &str) -> Result<Vec<(Token, Range<usize>)>, Problem> {
    let (mut tokens, mut rest) = (Vec::new(), query);
    while has_token(&mut rest).map_err(|problem| (query.len() - rest.len(), problem))? {
        let start = query.len() - rest.len();
        let token = take_token(&mut rest).map_err(|problem| (start, problem))?;
        tokens.push((token, start..query.len() - rest.len()));
    }
    tokens.push((Token::End, query.len()..query.len()));
    Ok(tokens)
}

/// Passes over white space and comments, and says whether anything follows them.
fn has_token(rest: &mut &str) -> Result<bool, String> {
    loop {
        *rest = rest.trim_start();
        if rest.starts_with("//") {
            take_while(rest, |next| next != '\n');
        } else if let Some(comment) = rest.strip_prefix("/*") {
            *rest = comment.split_once("*/").ok_or("this comment has no closing */")?.1;
        } else {
            return Ok(!rest.is_empty());
        }
    }
}

/// The text without its quotes, if it is one word.
pub fn whole_word(mut text: &str) -> Option<String> {
    take_word(&mut text).ok().filter(|_| text.is_empty())
}

/// Whether a key can have the character outside quotes.
pub fn is_in_key(character: char) -> bool {
    !character.is_whitespace() && !"{}()=~!<>&|^,\"".contains(character)
}

fn take_while<'a>(rest: &mut &'a str, is_in: impl Fn(char) -> bool) -> &'a str {
    let taken;
    (taken, *rest) = rest.split_at(rest.find(|character| !is_in(character)).unwrap_or(rest.len()));
    taken
}

fn take_token(rest: &mut &str) -> Result<Token, String> {
    if let Some(sign) = SIGNS.into_iter().find(|sign| rest.starts_with(sign)) {
        *rest = &rest[sign.len()..];
        return Ok(Token::Sign(sign));
    }
    match rest.chars().next().unwrap_or_default() {
        '"' => take_quoted(rest).map(Token::Text),
        '`' => {
            let (text, after) = rest[1..].split_once('`').ok_or("this string has no closing backtick")?;
            *rest = after;
            Ok(Token::Text(text.into()))
        }
        '0'..='9' => take_number(rest),
        '.' if is_fraction(rest) => take_number(rest),
        '\'' => Err("write a string in double quotes".into()),
        first if first == '.' || first.is_alphabetic() => take_word(rest).map(Token::Word),
        other => Err(format!("{other:?} cannot stand here")),
    }
}

/// As `.5` and `.5s` are. `.5xx` is a key.
fn is_fraction(mut text: &str) -> bool {
    text[1..].starts_with(|next: char| next.is_ascii_digit()) && take_number(&mut text).is_ok()
}

fn take_word(rest: &mut &str) -> Result<String, String> {
    let mut word = take_while(rest, |next| next.is_alphanumeric() || "_:".contains(next)).to_owned();
    if rest.starts_with('.') {
        word += take_while(rest, is_in_key);
        while rest.starts_with('"') {
            word += &take_quoted(rest)?;
            word += take_while(rest, is_in_key);
        }
    }
    Ok(word)
}

fn take_quoted(rest: &mut &str) -> Result<String, String> {
    let (mut text, mut characters) = (String::new(), rest[1..].chars());
    loop {
        let mut next = || characters.next().ok_or("this string has no closing quote");
        text.push(match next()? {
            '"' => break,
            '\\' => match next()? {
                same @ ('"' | '\\') => same,
                'n' => '\n',
                'r' => '\r',
                't' => '\t',
                other => {
                    return Err(format!("a string has no escape \\{other}: double the backslash, or use backticks"));
                }
            },
            other => other,
        });
    }
    *rest = characters.as_str();
    Ok(text)
}

fn take_number(rest: &mut &str) -> Result<Token, String> {
    let (all, mut len) = (*rest, take_while(rest, |next| next.is_alphanumeric() || next == '.').len());
    if all[..len].ends_with(['e', 'E']) && rest.starts_with(['+', '-']) {
        *rest = &rest[1..];
        len += 1 + take_while(rest, |next| next.is_ascii_digit()).len();
    }
    let text = &all[..len];
    let double = || text.parse().ok().filter(|number: &f64| number.is_finite()).map(Token::Double);
    let number = text.parse().ok().map(Token::Integer).or_else(double);
    let number = number.or_else(|| duration_ns(text).map(Token::DurationNs));
    number.ok_or_else(|| format!("{text} is neither a number nor a duration in ns, us, ms, s, m or h"))
}

/// From `250ms`, `1.5s` or `1h30m`.
fn duration_ns(mut text: &str) -> Option<i128> {
    let mut sum: i128 = 0;
    while !text.is_empty() {
        let number = take_while(&mut text, |next| next.is_ascii_digit() || next == '.');
        let unit = take_while(&mut text, char::is_alphabetic);
        let &(_, unit_ns) = UNITS_NS.iter().find(|(name, _)| *name == unit)?;
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits: i128 = [whole, fraction].concat().parse().ok()?;
        sum = sum.checked_add(digits.checked_mul(unit_ns)? / 10i128.checked_pow(fraction.len() as u32)?)?;
    }
    Some(sum)
}
