//! The rules file, read again whenever its text changes.
//!
//! A copy of the last good text is kept beside the pool. An agent that restarts after a bad edit goes on with that, as
//! the one before it did. With no such copy it does not start, so it never runs without its redaction.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use backtrail_rules::Rules;

pub struct RulesFile {
    path: PathBuf,
    copy: PathBuf,
    /// The last text, or the reason why there was none.
    seen: Option<Result<String, String>>,
    /// The file has a mistake, and earlier rules are in force.
    pub is_rejected: bool,
}

impl RulesFile {
    /// Returns the rules to start with.
    pub fn open(path: PathBuf, data_dir: &Path) -> anyhow::Result<(Self, Rules)> {
        let mut file = Self { path, copy: data_dir.join("last-good-rules"), seen: None, is_rejected: false };
        let rules = file.reload().expect("it has not been read before").or_else(|error| {
            let copy = std::fs::read_to_string(&file.copy).unwrap_or_default();
            let Some(Ok(rules)) = copy.strip_prefix(&file.heading()).map(Rules::parse) else { return Err(error) };
            tracing::error!("the last good rules stay in force: {error:#}");
            Ok(rules)
        })?;
        Ok((file, rules))
    }

    /// `None` if nothing has changed, so that each mistake is reported once.
    pub fn reload(&mut self) -> Option<anyhow::Result<Rules>> {
        let text = std::fs::read_to_string(&self.path).map_err(|error| error.to_string());
        if self.seen.as_ref() == Some(&text) {
            return None;
        }
        self.seen = Some(text.clone());
        let rules = text.map_err(anyhow::Error::msg).and_then(|text| {
            let rules = Rules::parse(&text)?;
            if let Err(error) = self.save(&text) {
                tracing::warn!(path = %self.copy.display(), %error, "cannot keep a copy of the rules");
            }
            Ok(rules)
        });
        self.is_rejected = rules.is_err();
        Some(rules.with_context(|| format!("--rules {}", self.path.display())))
    }

    /// A copy stands only for the file that it was made of.
    fn heading(&self) -> String {
        format!("# {:?}\n", self.path)
    }

    /// The old copy goes first: it may redact less, and must not outlive a failure to write the new one.
    fn save(&self, text: &str) -> std::io::Result<()> {
        let draft = self.copy.with_extension("new");
        std::fs::remove_file(&self.copy).ok();
        let mut file = std::fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all((self.heading() + text).as_bytes())?;
        file.sync_all()?;
        std::fs::rename(&draft, &self.copy)
    }
}
