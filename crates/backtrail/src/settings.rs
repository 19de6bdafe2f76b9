//! A node's settings come from flags, then the environment, then a TOML file whose keys are the flags' names.
//!
//! The file is turned into flags, so each setting is declared and parsed in one place. Every value is checked on its
//! own first, so that all the bad ones are reported together, each with where it came from.

use std::any::TypeId;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use clap::error::{ContextKind, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Command};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::process::LogArgs;

const CONFIG: &str = "config";
/// An agent's rules, if its settings name none and this file lies beside them.
pub const RULES_FILE: &str = "rules.toml";

#[derive(clap::Args)]
pub struct NodeArgs<C: clap::Args> {
    /// A TOML file of settings, each named as its flag is. Flags and the environment override it
    #[arg(long, id = CONFIG, env = "BACKTRAIL_CONFIG", value_name = "FILE")]
    _config: Option<PathBuf>,
    #[command(flatten)]
    pub role: C,
    #[command(flatten)]
    pub log: LogArgs,
}

/// Adds a node's file to its command line, or lists what is wrong with its settings.
pub fn expand(program: Command, mut arguments: Vec<OsString>) -> Result<Vec<OsString>, Vec<String>> {
    let has_file = |role: &&Command| role.get_arguments().any(|arg| arg.get_id() == CONFIG);
    let Some(role) = arguments.get(1).and_then(|name| program.find_subcommand(name)).filter(has_file) else {
        return Ok(arguments);
    };
    // An unknown flag or a call for help is clap's to answer.
    let Ok(given) = lenient(role).try_get_matches_from(&arguments[1..]) else { return Ok(arguments) };
    let mut settings = Settings { role, given: &given, in_file: Vec::new(), flags: Vec::new(), problems: Vec::new() };
    settings.check_given();
    let is_read = given.get_one::<OsString>(CONFIG).is_none_or(|path| settings.read_file(Path::new(path)));
    if is_read {
        settings.check_required();
    }
    arguments.extend(settings.flags);
    if settings.problems.is_empty() { Ok(arguments) } else { Err(settings.problems) }
}

/// The same flags, taking any value and requiring none.
fn lenient(role: &Command) -> Command {
    let loosen = |arg: &Arg| {
        let values =
            if arg.get_action().takes_values() { arg.get_num_args().unwrap_or(1.into()) } else { (0..=0).into() };
        let action = if matches!(arg.get_action(), ArgAction::Append) { ArgAction::Append } else { ArgAction::Set };
        (Arg::new(arg.get_id()).long(long(arg).to_owned()).action(action).num_args(values))
            .default_missing_value("true")
            .env(
                arg.get_env()
                    .map(|name| name.to_owned().into())
                    .map_or(clap::builder::Resettable::Reset, clap::builder::Resettable::Value),
            )
            .value_parser(clap::value_parser!(OsString))
    };
    Command::new("").args_override_self(true).args(role.get_arguments().map(loosen))
}

fn long(arg: &Arg) -> &str {
    arg.get_long().expect("a node has only long flags")
}

struct Settings<'a> {
    role: &'a Command,
    given: &'a ArgMatches,
    in_file: Vec<&'a str>,
    flags: Vec<OsString>,
    problems: Vec<String>,
}

impl Settings<'_> {
    fn source(&self, arg: &Arg) -> Option<ValueSource> {
        self.given.value_source(arg.get_id().as_str())
    }

    fn check_given(&mut self) {
        for arg in self.role.get_arguments() {
            let origin = match (self.source(arg), arg.get_env()) {
                (Some(ValueSource::EnvVariable), Some(variable)) => variable.to_string_lossy().into(),
                _ => format!("--{}", long(arg)),
            };
            for value in self.given.get_raw(arg.get_id().as_str()).into_iter().flatten() {
                self.problems.extend(check(arg, value).err().map(|problem| format!("{origin}: {problem}")));
            }
        }
    }

    fn check_required(&mut self) {
        for arg in self.role.get_arguments().filter(|arg| arg.is_required_set()) {
            if self.source(arg).is_none() && !self.in_file.contains(&long(arg)) {
                let help = arg.get_help().map(ToString::to_string).unwrap_or_default();
                self.problems.push(format!("--{} is required. {help}", long(arg)));
            }
        }
    }

    /// False if the file could not be read at all.
    fn read_file(&mut self, path: &Path) -> bool {
        let read = std::fs::read_to_string(path).map_err(|error| format!("cannot read {}: {error}", path.display()));
        let Ok(text) = read.map_err(|problem| self.problems.push(problem)) else { return false };
        // A failed write leaves this, and the default pool size would discard an agent's pool.
        if text.trim_start_matches('\u{feff}').trim().is_empty() {
            self.problems.push(format!("{} is empty; for the default settings, write a comment in it", path.display()));
            return false;
        }
        let parsed = DeTable::parse(&text).map_err(|error| format!("{}: {}", path.display(), error.to_string().trim()));
        let Ok(table) = parsed.map_err(|problem| self.problems.push(problem)) else { return false };
        let mut entries: Vec<_> = table.get_ref().iter().collect();
        entries.sort_by_key(|(key, _)| key.span().start);
        for (key, value) in entries {
            if let Err(problem) = self.take(key.get_ref(), value, path.parent().unwrap_or(path)) {
                let line = text[..key.span().start].matches('\n').count() + 1;
                self.problems.push(format!(
                    "{} line {line}: {}: {problem}",
                    path.display(),
                    key.get_ref().escape_debug()
                ));
            }
        }
        self.default_to_rules_beside(path);
        true
    }

    fn default_to_rules_beside(&mut self, config: &Path) {
        let is_unset =
            |arg: &Arg| long(arg) == "rules" && self.source(arg).is_none() && !self.in_file.contains(&"rules");
        let rules = config.with_file_name(RULES_FILE);
        let was_there = || {
            let given = self.given.get_one::<OsString>("host_key_dir").map(Path::new);
            let in_file = || self.flags.iter().find_map(|flag| flag.to_str()?.strip_prefix("--host-key-dir="));
            backtrail_agent::has_had_rules(&rules, given.or_else(|| in_file().map(Path::new)))
        };
        if self.role.get_arguments().any(is_unset) && (rules.symlink_metadata().is_ok() || was_there()) {
            self.flags.extend(["--rules".into(), rules.into()]);
        }
    }

    fn take(&mut self, key: &str, value: &Spanned<DeValue>, folder: &Path) -> Result<(), String> {
        if value.get_ref().is_table() {
            return Err("the file has no sections: put each setting at the top level".into());
        }
        let name = key.replace('_', "-");
        let known = || self.role.get_arguments().filter(|arg| arg.get_id() != CONFIG);
        let Some(arg) = known().find(|arg| long(arg) == name) else {
            let likeness = |arg: &Arg| strsim::jaro_winkler(long(arg), &name.to_lowercase());
            let nearest = known().filter(|arg| likeness(arg) > 0.85).max_by(|a, b| likeness(a).total_cmp(&likeness(b)));
            return Err(match nearest {
                Some(arg) => format!("no such setting; did you mean {}?", long(arg)),
                None => format!("no such setting; `backtrail {} --help` lists them", self.role.get_name()),
            });
        };
        if self.in_file.contains(&long(arg)) {
            return Err("it is set twice".into());
        }
        self.in_file.push(long(arg));
        let items = match value.get_ref() {
            DeValue::Array(_) if !matches!(arg.get_action(), ArgAction::Append) => return Err("give one value".into()),
            DeValue::Array(items) if items.is_empty() && arg.is_required_set() => {
                return Err("the list is empty".into());
            }
            DeValue::Array(items) => &items[..],
            _ => std::slice::from_ref(value),
        };
        for item in items {
            let mut text = OsString::from(scalar(item.get_ref())?);
            check(arg, &text)?;
            if arg.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
                text = folder.join(text).into();
            }
            let mut flag = OsString::from(format!("--{name}"));
            if arg.get_action().takes_values() {
                flag.extend([OsStr::new("="), &text]);
            } else if text == "false" {
                continue;
            }
            self.flags.extend(self.source(arg).is_none().then_some(flag));
        }
        Ok(())
    }
}

fn scalar(value: &DeValue) -> Result<String, &'static str> {
    match value {
        DeValue::String(text) => Ok(text.to_string()),
        DeValue::Integer(number) => Ok(number.to_string()),
        DeValue::Float(number) => Ok(number.to_string()),
        DeValue::Boolean(truth) => Ok(truth.to_string()),
        _ => Err("give a string, a number, true or false"),
    }
}

/// Runs a flag's own parser on one value. A value that `--help` hides is a secret, so the message leaves it out.
fn check(arg: &Arg, value: &OsStr) -> Result<(), String> {
    let alone =
        Arg::new("value").value_parser(arg.get_value_parser().clone()).value_delimiter(arg.get_value_delimiter());
    let alone = if arg.get_action().takes_values() { alone } else { alone.value_parser(clap::value_parser!(bool)) };
    let parsed = Command::new("").arg(alone.num_args(1..)).try_get_matches_from([OsStr::new(""), "--".as_ref(), value]);
    let Err(error) = parsed else { return Ok(()) };
    let advice = match (std::error::Error::source(&error), error.get(ContextKind::ValidValue).map(ToString::to_string))
    {
        (Some(reason), _) => reason.to_string(),
        (None, Some(choices)) if !choices.is_empty() => format!("give one of {choices}"),
        _ if error.kind() == ErrorKind::InvalidUtf8 => "give UTF-8 text".into(),
        _ => "give a value".into(),
    };
    let shown = if arg.is_hide_env_values_set() { "its value".into() } else { format!("{value:?}") };
    Err(format!("{shown} is not valid: {advice}"))
}

#[cfg(test)]
mod tests {
    use backtrail_node::parse;
    use clap::{CommandFactory, Parser};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[derive(Debug, PartialEq, clap::Args)]
    struct Sample {
        /// Whom to dial
        #[arg(long, required = true, value_delimiter = ',', value_parser = parse::peer_address)]
        peers: Vec<String>,
        #[arg(long, default_value = "1KiB", value_parser = parse::size)]
        pool_size: u64,
        #[arg(long)]
        data_dir: Option<PathBuf>,
        #[arg(long)]
        leave: bool,
    }

    #[derive(Parser)]
    enum Program {
        Node(NodeArgs<Sample>),
    }

    /// The file's folder is shown as `/etc`.
    fn load(file: &str, flags: &[&str]) -> Result<Sample, String> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        std::fs::write(&path, file).unwrap();
        let arguments = [&["backtrail", "node", "--config", path.to_str().unwrap()], flags].concat();
        let shorten = |text: &str| text.replace(folder.path().to_str().unwrap(), "/etc");
        let arguments = expand(Program::command(), arguments.iter().map(Into::into).collect())
            .map_err(|problems| shorten(&problems.join("\n")))?;
        let arguments = arguments.iter().map(|argument| shorten(argument.to_str().unwrap()));
        let Program::Node(node) = Program::try_parse_from(arguments).expect("what passes the checks parses");
        Ok(node.role)
    }

    const GOOD: &str = "peers = ['a:1', 'b:2']\npool_size = 4_096\ndata-dir = 'pool'\nleave = true\n";

    #[test]
    fn a_file_gives_the_same_settings_however_it_was_saved() {
        let peers = vec!["a:1".into(), "b:2".into()];
        let expected = Ok(Sample { peers, pool_size: 4096, data_dir: Some("/etc/pool".into()), leave: true });
        for file in
            [GOOD, &format!("\u{feff}{}", GOOD.replace('\n', "\r\n")), &GOOD.replace("['a:1', 'b:2']", "'a:1, b:2'")]
        {
            assert_eq!(load(file, &[]), expected, "{file}");
        }
    }

    #[test]
    fn a_flag_replaces_the_files_value_and_does_not_add_to_its_list() {
        let sample = load(GOOD, &["--peers", "c:3", "--pool-size=1MiB"]).unwrap();
        assert_eq!((sample.peers, sample.pool_size), (vec!["c:3".to_owned()], 1 << 20));
    }

    #[test]
    fn an_empty_file_does_not_pass_for_the_defaults() {
        assert!(load("\n", &["--peers", "c:3"]).unwrap_err().starts_with("/etc/node.toml is empty"));
        assert!(load("\u{feff}", &["--peers", "c:3"]).unwrap_err().starts_with("/etc/node.toml is empty"));
        assert_eq!(load("# Defaults", &["--peers", "c:3"]).unwrap().pool_size, 1024);
    }

    #[test]
    fn a_secret_that_is_not_valid_is_not_printed() {
        let arg = Arg::new("key").hide_env_values(true).value_parser(parse::size);
        assert_eq!(
            check(&arg, "hunter2".as_ref()),
            Err("its value is not valid: give a size such as 64MiB or 2GB".into())
        );
    }

    #[test]
    fn every_bad_setting_is_reported_at_once() {
        let file = "pool-size = 'big'\ndatadir = 'x'\nleave = 'yes'\npool_size = 1\nlog = 'inf'\n[agent]\n";
        assert_eq!(
            load(file, &["--log-format", "xml"]).unwrap_err(),
            r#"--log-format: "xml" is not valid: give one of text, json
/etc/node.toml line 1: pool-size: "big" is not valid: give a size such as 64MiB or 2GB
/etc/node.toml line 2: datadir: no such setting; did you mean data-dir?
/etc/node.toml line 3: leave: "yes" is not valid: give one of true, false
/etc/node.toml line 4: pool_size: it is set twice
/etc/node.toml line 5: log: "inf" is not valid: give off, error, warn, info, debug or trace, alone or as module=level, with commas between
/etc/node.toml line 6: agent: the file has no sections: put each setting at the top level
--peers is required. Whom to dial"#
        );
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn a_damaged_file_is_read_or_refused(at in 0..GOOD.len(), cut in 0..12usize, put in "[ -~\né]{0,3}") {
            let file = format!("{}{put}{}", &GOOD[..at], GOOD.get(at + cut..).unwrap_or_default());
            prop_assert!(load(&file, &[]).map_or_else(|problems| !problems.is_empty(), |sample| !sample.peers.is_empty()));
        }
    }
}
