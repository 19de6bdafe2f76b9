//! The rules file, read again whenever its text changes.
//!
//! A copy of the last good text is kept. An agent that restarts after a bad edit goes on with that, as
//! the one before it did. With no such copy it does not start, so it never runs without its redaction.

use std::path::{Path, PathBuf};

use anyhow::Context;
use backtrail_node::certificates::write_private;
use backtrail_rules::Rules;
use xxhash_rust::xxh3::xxh3_64;

const COPY: &str = "last-good-rules";

pub struct RulesFile {
    path: PathBuf,
    /// The first is beside the pool, where the agent can always write. The second outlasts a reboot.
    copies: [PathBuf; 2],
    /// The last text, or the reason why there was none.
    seen: Option<Result<String, String>>,
    /// The file has a mistake, and earlier rules are in force.
    pub is_rejected: bool,
    /// Of the text that is in force.
    pub good_hash: u64,
}

fn lasting_copy(path: &Path, state_dir: Option<&Path>) -> PathBuf {
    state_dir.map_or_else(|| path.with_added_extension("last-good"), |dir| dir.join(COPY))
}

/// A copy stands only for the file that it was made of.
fn heading(path: &Path) -> String {
    format!("# {path:?}\n")
}

/// Whether an agent with this `--host-key-dir` has run with this rules file, which may be gone.
pub fn has_had_rules(path: &Path, state_dir: Option<&Path>) -> bool {
    std::fs::read_to_string(lasting_copy(path, state_dir)).is_ok_and(|copy| copy.starts_with(&heading(path)))
}

impl RulesFile {
    /// Returns the rules to start with.
    pub fn open(path: PathBuf, data_dir: &Path, state_dir: Option<&Path>) -> anyhow::Result<(Self, Rules)> {
        let lasting = lasting_copy(&path, state_dir);
        let mut file =
            Self { path, copies: [data_dir.join(COPY), lasting], seen: None, is_rejected: false, good_hash: 0 };
        let rules = file.reload().expect("it has not been read before").or_else(|error| {
            let copy = file.copies.iter().find_map(|copy| std::fs::read_to_string(copy).ok()).unwrap_or_default();
            let text = copy.strip_prefix(&heading(&file.path)).unwrap_or_default();
            let Ok(rules) = Rules::parse(text) else { return Err(error) };
            file.good_hash = xxh3_64(text.as_bytes());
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
            self.save(&text);
            self.good_hash = xxh3_64(text.as_bytes());
            Ok(rules)
        });
        self.is_rejected = rules.is_err();
        Some(rules.with_context(|| format!("--rules {}", self.path.display())))
    }

    /// The old copy goes first: it may redact less, and must not outlive a failure to write the new one.
    fn save(&self, text: &str) {
        for copy in &self.copies {
            std::fs::remove_file(copy).ok();
            if let Err(error) = write_private(copy, &(heading(&self.path) + text)) {
                tracing::warn!(error = format!("{error:#}"), "cannot keep a copy of the rules");
            }
        }
    }
}

#[test]
fn the_last_good_rules_outlast_a_reboot() {
    for has_state_dir in [false, true] {
        let [settings, state, first_boot, second_boot] = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let (path, state_dir) = (settings.path().join("rules.toml"), has_state_dir.then(|| state.path()));
        std::fs::write(&path, "redact = ['card']").unwrap();
        let (_, good) = RulesFile::open(path.clone(), first_boot.path(), state_dir).unwrap();
        std::fs::write(&path, "redact = ['card'").unwrap();
        let (file, kept) = RulesFile::open(path, second_boot.path(), state_dir).unwrap();
        assert!(file.is_rejected);
        assert_eq!(format!("{kept:?}"), format!("{good:?}"));
    }
}
