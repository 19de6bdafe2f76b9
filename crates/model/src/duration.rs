//! Durations as people write them.

use std::time::Duration;

/// No clock or count of nanoseconds overflows by this, and it outlasts anything that is timed.
const LONGEST_DURATION: Duration = Duration::from_secs(200 * 365 * 24 * 3600);

/// Why the text is refused, if it has the unit `M`. `humantime` takes that for months, where most people mean minutes.
pub fn ambiguity(text: &str) -> Option<&'static str> {
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    units.any(|unit| unit == "M").then_some("M could mean minutes or months: write 2m or 2months")
}

/// A duration, such as `250ms`, `1.5s` or `7d`. A longer one than [`LONGEST_DURATION`] is cut to that, unless it overflows.
pub fn parse(text: &str) -> Result<Duration, String> {
    if let Some(problem) = ambiguity(text) {
        return Err(problem.into());
    }
    // `humantime` panics on some sums that overflow, so it gets one number and unit at a time.
    let mut has_unit = false;
    let starts_part = |&(_, letter): &(usize, char)| {
        has_unit |= letter.is_alphabetic();
        letter.is_ascii_digit() && std::mem::take(&mut has_unit)
    };
    let starts = text.char_indices().filter(starts_part).map(|(place, _)| place);
    let cuts: Vec<usize> = [0].into_iter().chain(starts).chain([text.len()]).collect();
    let mut parts = cuts.array_windows().map(|&[from, to]| humantime::parse_duration(text[from..to].trim()));
    let sum = parts.try_fold(Duration::ZERO, |sum, part| sum.checked_add(part.ok()?));
    Ok(sum.ok_or("give a duration with its unit, such as 250ms, 30s or 7d")?.min(LONGEST_DURATION))
}

#[test]
fn a_capital_m_is_refused_with_both_of_its_meanings() {
    for text in ["2M", "2 M", "1h30M", "2M5s"] {
        assert!(parse(text).is_err_and(|problem| problem.contains("minutes or months")), "{text}");
    }
    assert_eq!(parse("2m"), Ok(Duration::from_secs(120)));
    assert!(parse("2months").is_ok());
}
