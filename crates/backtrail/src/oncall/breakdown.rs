//! `backtrail search --by` and `--distinctive`: what the matching traces have in common.

use serde::Deserialize;

use super::text::{count, table};

const ADVICE: &str = "To collect healthy requests for comparison: backtrail trigger --baseline --service NAME --wait\n";

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Breakdown {
    examined: u64,
    values: Option<Vec<Counted>>,
    without_value: u64,
    distinctive: Vec<Distinctive>,
    usual_examined: u64,
    usual_from: Option<String>,
}

#[derive(Deserialize)]
struct Counted {
    value: String,
    traces: u64,
}

#[derive(Deserialize)]
struct Distinctive {
    key: String,
    value: String,
    share: f64,
    usual_share: f64,
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

impl Breakdown {
    pub fn text(&self, total: u64) -> String {
        let of = match self.examined {
            _ if total == 0 => return "No trace found.\n".into(),
            examined if examined < total => format!("A sample of {examined} from about {}", count(total, "trace")),
            _ => format!("All {}", count(total, "trace")),
        };
        if let Some(values) = &self.values {
            let none = (self.without_value > 0).then_some(("(none)", self.without_value));
            let row = |(value, traces): (&str, u64)| {
                [traces.to_string(), percent(traces as f64 / self.examined as f64), value.into()]
            };
            let rows = values.iter().map(|it| (&*it.value, it.traces)).chain(none).map(row);
            return format!("{}{of}.\n", table(["TRACES", "SHARE", "VALUE"], rows));
        }
        let (usual, advice) = match self.usual_from.as_deref() {
            None => return format!("No usual request of these operations is stored.\n{ADVICE}"),
            Some("baseline") => ("of baseline requests", ""),
            Some(_) => ("that succeeded in other stored traces", ADVICE),
        };
        let row = |it: &Distinctive| [percent(it.share), percent(it.usual_share), format!("{}={}", it.key, it.value)];
        let rows = match self.distinctive.is_empty() {
            true => "No value stands out.\n".into(),
            false => table(["THESE", "USUAL", "VALUE"], self.distinctive.iter().map(row)),
        };
        format!("{rows}{of}, against {} {usual}.\n{advice}", count(self.usual_examined, "span"))
    }
}
