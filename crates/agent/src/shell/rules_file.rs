//! The rules file, read again whenever its text changes.

use std::path::PathBuf;

use anyhow::Context;
use backtrail_rules::Rules;

pub struct RulesFile {
    path: PathBuf,
    /// The last text, or the reason why there was none.
    seen: Option<Result<String, String>>,
}

impl RulesFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, seen: None }
    }

    /// `None` if nothing has changed, so that each mistake is reported once.
    pub fn reload(&mut self) -> Option<anyhow::Result<Rules>> {
        let text = std::fs::read_to_string(&self.path).map_err(|error| error.to_string());
        if self.seen.as_ref() == Some(&text) {
            return None;
        }
        let text = self.seen.insert(text).as_deref().map_err(|error| anyhow::anyhow!("{error}"));
        Some(text.and_then(|text| Ok(Rules::parse(text)?)).with_context(|| format!("--rules {}", self.path.display())))
    }
}
