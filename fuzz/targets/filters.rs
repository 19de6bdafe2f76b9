//! Any text as a search's attribute filter, and as a value that the filter judges. Neither may panic, and a filter must
//! accept every term that the index is asked for on its behalf.
#![no_main]

use backtrail_pack::Comparison;
use backtrail_pack::term::Term;

libfuzzer_sys::fuzz_target!(|input: (&str, &str)| {
    let (filter, value) = input;
    for comparison in [filter.parse(), Comparison::of_tag(filter, value)].into_iter().flatten() {
        assert!(comparison.judge(Term::Attribute(comparison.key().as_bytes(), value.as_bytes())).is_some());
        assert!(comparison.terms().into_iter().flatten().all(|term| comparison.judge(term) == Some(true)));
    }
});
