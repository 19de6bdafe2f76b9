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
    distinct: u64,
    approximate: u64,
    compared: u64,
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
        let listed = self.values.as_ref().map_or(self.distinctive.len(), Vec::len) as u64;
        let mut text = self.figures(total);
        if self.distinct > listed {
            text += &format!("Raise --limit to see {}.\n", count(self.distinct - listed, "more value"));
        }
        if self.approximate > 0 {
            text += &format!(
                "In {} the failure may have begun in a callee of the cause.\n",
                count(self.approximate, "trace")
            );
        }
        text
    }

    fn figures(&self, total: u64) -> String {
        let of = match self.examined {
            _ if total == 0 => return "No trace found.\n".into(),
            examined if examined < total => format!("A sample of {examined} from about {}", count(total, "trace")),
            _ => format!("All {}", count(total, "trace")),
        };
        if let Some(values) = &self.values {
            let none = (self.without_value > 0).then_some(("(none)", self.without_value));
            let row = |(value, traces): (&str, u64)| {
                let share = traces as f64 / self.examined as f64;
                let traces =
                    if self.examined < total { format!("~{:.0}", share * total as f64) } else { traces.to_string() };
                [traces, percent(share), value.into()]
            };
            let rows = values.iter().map(|it| (&*it.value, it.traces)).chain(none).map(row);
            return format!("{}{of}.\n", table(["TRACES", "SHARE", "VALUE"], rows));
        }
        if self.usual_from.as_deref() != Some("baseline") {
            return format!("No usual request of these operations is stored.\n{ADVICE}");
        }
        let row = |it: &Distinctive| [percent(it.share), percent(it.usual_share), format!("{}={}", it.key, it.value)];
        let rows = match self.distinctive.is_empty() {
            true => "No value stands out.\n".into(),
            false => table(["THESE", "USUAL", "VALUE"], self.distinctive.iter().map(row)),
        };
        let usual = format!("against {} of baseline requests", count(self.usual_examined, "span"));
        match self.examined.saturating_sub(self.compared) {
            0 => format!("{rows}{of}, {usual}.\n"),
            others => format!(
                "{rows}Only {} of {}, {usual}. No usual request is stored for the operations of the other {others}.\n{ADVICE}",
                self.compared,
                of.to_lowercase()
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    fn text(answer: Value) -> String {
        serde_json::from_value::<super::Breakdown>(answer).unwrap().text(200)
    }

    #[test]
    fn shares_of_only_some_traces_say_of_how_many() {
        let value = json!({"key": "country", "value": "NO", "share": 1.0, "usual_share": 0.1});
        let text = text(json!({"examined": 200, "compared": 20, "distinctive": [value], "usual_from": "baseline"}));
        assert!(text.contains("Only 20 of all 200 traces") && text.contains("the other 180"), "{text}");
    }

    #[test]
    fn a_samples_count_is_scaled_to_all_the_traces_and_marked() {
        let text = text(json!({"examined": 50, "values": [{"value": "a", "traces": 45}]}));
        assert!(text.lines().nth(1).unwrap().starts_with("~180 "), "{text}");
    }

    #[test]
    fn a_count_tells_of_the_values_past_its_limit_and_of_approximate_causes() {
        let values = json!([{"value": "a", "traces": 90}]);
        let text = text(json!({"examined": 200, "values": values, "distinct": 31, "approximate": 7}));
        assert!(text.contains("30 more values") && text.contains("In 7 traces"), "{text}");
    }
}
