//! The spans that match a TraceQL query, as lines under their trace.

use serde::Deserialize;
use serde_json::{Map, Value};

use super::text::{self, harmless};

#[derive(Deserialize)]
pub struct Matched {
    count: u64,
    spans: Vec<Span>,
}

#[derive(Deserialize)]
struct Span {
    name: String,
    service: String,
    host: String,
    duration_ns: u64,
    fields: Map<String, Value>,
}

impl Matched {
    pub fn lines(&self) -> String {
        let line = |Span { name, service, host, duration_ns, fields }: &Span| {
            let fields = fields.iter().filter(|(field, _)| *field != "resource.service.name");
            let fields: String = fields.map(|(field, value)| format!("  {field}={value}")).collect();
            let described = harmless(&format!("{service} {name} on {host}{fields}")).to_string();
            format!("  {:>9}  {described}\n", text::duration(*duration_ns))
        };
        let rest = self.count.saturating_sub(self.spans.len() as u64);
        let rest = (rest > 0).then(|| format!("  {:>9}  {}\n", "and", text::count(rest, "more matching span")));
        self.spans.iter().map(line).chain(rest).collect()
    }
}
