//! Text for a terminal. Span text comes from applications and their users, so none of it may act as a command.

use unicode_width::{UnicodeWidthChar, UnicodeWidthStr};

/// Spells out control characters, and those that reorder or break a line.
pub fn harmless(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => shown.extend(character.escape_unicode()),
            _ if character.is_control() => shown.extend(character.escape_default()),
            _ => shown.push(character),
        }
    }
    shown
}

/// JSON lets the C1 control characters stand unescaped, and some terminals obey them.
#[derive(Default)]
pub struct JsonEscaper {
    /// The last byte was the one that starts them in UTF-8, and has been held back.
    after_lead: bool,
}

impl JsonEscaper {
    pub fn pass(&mut self, chunk: &[u8]) -> Vec<u8> {
        const LEAD: u8 = 0xc2;
        let mut out = Vec::with_capacity(chunk.len() + 1);
        for &byte in chunk {
            match (std::mem::replace(&mut self.after_lead, byte == LEAD), byte) {
                (true, 0x80..=0x9f) => out.extend(format!("\\u{byte:04x}").bytes()),
                (true, _) => out.extend([LEAD, byte]),
                (false, LEAD) => {}
                (false, _) => out.push(byte),
            }
        }
        out
    }
}

/// Pads or cuts harmless text to exactly `width` columns.
pub fn fit(text: &str, width: usize) -> String {
    let mut fitted = text.to_owned();
    if text.width() > width {
        let mut used = 0;
        let has_room = |character: &char| {
            used += character.width().unwrap_or(0);
            used < width
        };
        fitted = text.chars().take_while(has_room).chain(['…']).collect();
    }
    let padding = " ".repeat(width.saturating_sub(fitted.width()));
    fitted + &padding
}

/// Three significant digits or so.
pub fn duration(ns: u64) -> String {
    let units = [(60e9 * 60.0, "h"), (60e9, "min"), (1e9, "s"), (1e6, "ms"), (1e3, "µs")];
    let Some((size, unit)) = units.into_iter().find(|(size, _)| ns as f64 >= *size) else { return format!("{ns} ns") };
    let value = ns as f64 / size;
    format!("{value:.*} {unit}", usize::from(value < 100.0) + usize::from(value < 10.0))
}

/// An RFC 3339 time, to the second.
pub fn time(rfc3339: &str) -> String {
    harmless(rfc3339.get(..19).unwrap_or(rfc3339)).replace('T', " ")
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// One character for each count, as high as its share of the largest. Only zero is a dot.
pub fn bars(counts: &[u64]) -> String {
    const HEIGHTS: [char; 9] = ['·', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let largest = counts.iter().copied().max().unwrap_or(0).max(1);
    counts.iter().map(|&count| HEIGHTS[(u128::from(count) * 8).div_ceil(largest.into()) as usize]).collect()
}

/// Aligned columns. It makes every cell harmless, and cuts a long one unless it names a node.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    const WIDEST: usize = 48;
    const NAMES: [&str; 6] = ["HOST", "NAME", "STORE", "ADDRESS", "ZONE", "UNKNOWN"];
    let is_whole = |column: usize| column + 1 == N || NAMES.contains(&headings[column]);
    let rows = rows.into_iter().map(|row| row.map(|cell| harmless(&cell)));
    let rows: Vec<_> = [headings.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].width()).max().unwrap_or(0);
    let widths: [_; N] =
        std::array::from_fn(|column| if is_whole(column) { width(column) } else { width(column).min(WIDEST) });
    let line =
        |row: &[String; N]| row.iter().zip(widths).map(|(cell, width)| fit(cell, width)).collect::<Vec<_>>().join("  ");
    rows.iter().map(|row| line(row).trim_end().to_owned() + "\n").collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_are_shown_and_other_text_is_left_alone() {
        assert_eq!(harmless("\x1b[2J\r\u{9b}\u{202e}<b>é日本"), r"\u{1b}[2J\r\u{9b}\u{202e}<b>é日本");
    }

    #[test]
    fn json_keeps_its_meaning_without_raw_controls_wherever_it_is_split() {
        let json = "\"a\u{9b}©\u{85}\"".as_bytes();
        for cut in 0..json.len() {
            let mut escaper = JsonEscaper::default();
            let passed = [escaper.pass(&json[..cut]), escaper.pass(&json[cut..])].concat();
            assert_eq!(String::from_utf8(passed).unwrap(), r#""a\u009b©\u0085""#);
        }
    }

    #[test]
    fn a_hosts_name_is_never_cut() {
        let name = "gke-parcels-europe-west4-default-pool-5f0c41d2a9b3-x7k2";
        assert!(table(["HOST", "STATE"], [[name.into(), "silent".into()]]).contains(name));
    }

    #[test]
    fn columns_line_up_with_wide_characters() {
        let rows = [["日本", "1"], ["a\nb", "2"]].map(|row| row.map(String::from));
        assert_eq!(table(["NAME", "N"], rows), "NAME  N\n日本  1\na\\nb  2\n");
        assert_eq!(fit("日本語です", 6), "日本… ");
    }

    #[test]
    fn durations_are_short() {
        assert_eq!(
            [999, 1_500, 51_240_000, 912_000_000, 90_000_000_000].map(duration),
            ["999 ns", "1.50 µs", "51.2 ms", "912 ms", "1.50 min"]
        );
    }
}
