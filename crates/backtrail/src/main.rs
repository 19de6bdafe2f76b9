//! The `backtrail` program: every node, a local cluster, and on-call's commands.

mod allocator;
mod credentials;
mod demo;
mod heap;
mod init;
mod oncall;
mod process;
mod settings;
mod up;

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use backtrail_store::admin;
use clap::parser::ValueSource;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser, Subcommand};
use tokio::runtime::Builder;

use crate::heap::Warmed;
use crate::settings::NodeArgs;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// Records every request on the hosts where it ran, and collects the whole trace of each that fails or is slow.
#[derive(Parser)]
#[command(name = "backtrail", version, args_override_self = true, max_term_width = 120)]
#[command(after_help = "To try it: backtrail up --demo")]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole cluster on this machine, each node as its own process
    Up(up::Args),
    /// Show one trace as a waterfall, with its gaps
    Trace(oncall::trace::Args),
    /// List stored traces, their kinds of failure, or what they have in common
    Search(oncall::search::Args),
    /// Collect requests that nothing flagged, by ID or by a search, while their hosts still hold them
    Trigger(oncall::trigger::Args),
    /// Keep a trace past its retention, as for a postmortem
    Keep(oncall::lifetime::KeepArgs),
    /// Delete a trace for good. `search --delete` deletes all that match
    Delete(oncall::lifetime::DeleteArgs),
    /// Show how many requests there were, flagged or not, with their failures and durations
    Rates(oncall::rates::Args),
    /// Show the nodes, the hosts and what became of every trigger
    Status(oncall::status::Args),
    /// List the slow thresholds, with slowdowns and lasting changes
    Thresholds(oncall::thresholds::Args),
    /// Take a silent host out of the fleet, once its machine is known to be gone
    RemoveHost(oncall::remove_host::Args),
    /// Let a service's hosts vouch again, once it has moved from a stock SDK to a plug-in
    ClearService(oncall::uncounted::Args),
    /// Take out the silent hosts whose Kubernetes Node has been deleted, as the Helm chart does every 10 s
    RemoveDeletedNodes(oncall::deleted_nodes::Args),
    /// Show or declare which hosts exist
    Inventory(oncall::inventory::Args),
    /// Show or set the triggers and redaction of every host
    Rules(oncall::rules::Args),
    /// List each node's key, with its certificate's authority and expiry
    Certificates(oncall::certificates::Args),
    /// Write the configuration and certificates for a real cluster
    Init(init::Args),
    /// Run a host's agent, which keeps the host's recent spans in memory
    Agent(NodeArgs<backtrail_agent::Config>),
    /// Run a coordinator, which collects flagged traces from the agents
    Coordinator(NodeArgs<Warmed<backtrail_coordinator::Config>>),
    /// Run a store node, which keeps traces and serves the API and the web page
    Store(Box<NodeArgs<Warmed<backtrail_store::Config>>>),
    /// Change which store nodes make up the cluster
    Stores {
        /// A store node's settings, to take its peers, cluster key and certificate from. Flags and the environment
        /// override it
        #[arg(long = "config", value_name = "FILE", global = true)]
        settings: Option<PathBuf>,
        #[command(flatten)]
        command: admin::Command,
    },
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
    /// Run one of the services of `up --demo`
    #[command(name = demo::COMMAND, hide = true)]
    Demo(demo::Args),
}

fn main() -> ExitCode {
    match run(parse(std::env::args_os().collect())) {
        Ok(()) => ExitCode::SUCCESS,
        // The reader, such as `head`, has had enough.
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Ends the process on a bad setting, as clap does on a bad flag.
fn parse(arguments: Vec<OsString>) -> Command {
    let arguments = settings::expand(Cli::command(), arguments).unwrap_or_else(|problems| {
        problems.iter().for_each(|problem| eprintln!("error: {problem}"));
        std::process::exit(2)
    });
    let given = Cli::command().get_matches_from(arguments);
    let mut command = Cli::from_arg_matches(&given).unwrap_or_else(|error| error.exit()).command;
    if let (Command::Stores { settings: Some(file), command }, Some((_, given))) = (&mut command, given.subcommand()) {
        act_as_store(command, file.clone(), given);
    }
    command
}

/// Takes from a store node's file the settings that were not `given`.
fn act_as_store(command: &mut admin::Command, file: PathBuf, given: &ArgMatches) {
    let Command::Store(args) = parse(vec!["backtrail".into(), "store".into(), "--config".into(), file.into()]) else {
        unreachable!("the subcommand is `store`")
    };
    let store = args.role.config;
    let is_unset = |id| given.value_source(id).is_none_or(|source| source == ValueSource::DefaultValue);
    if is_unset("cluster_key") {
        command.cluster_key = store.node.cluster_key;
    }
    if is_unset("tls_dir") {
        command.tls_dir = store.node.tls_dir;
    }
    if is_unset("stores") {
        let own = || vec![store.advertise.unwrap_or(store.listen.to_string())];
        command.stores = if store.peers.is_empty() { own() } else { store.peers };
    }
}

fn run(command: Command) -> anyhow::Result<()> {
    heap::start(match &command {
        Command::Coordinator(args) => args.role.bytes(heap::COORDINATOR_BYTES)?,
        Command::Store(args) => args.role.bytes(heap::STORE_BYTES)?,
        _ => 0,
    })?;
    if matches!(command, Command::Coordinator(_)) {
        allocator::keep_free_blocks();
        heap::grow_in_huge_pages();
    }
    let (one_thread, all_cores) = (Builder::new_current_thread, Builder::new_multi_thread);
    match command {
        Command::Up(args) => process::block_on(one_thread(), up::run(args)),
        Command::Trace(args) => process::block_on(one_thread(), oncall::trace::run(args)),
        Command::Search(args) => process::block_on(one_thread(), oncall::search::run(args)),
        Command::Trigger(args) => process::block_on(one_thread(), oncall::trigger::run(args)),
        Command::Keep(args) => process::block_on(one_thread(), oncall::lifetime::keep(args)),
        Command::Delete(args) => process::block_on(one_thread(), oncall::lifetime::delete(args)),
        Command::Rates(args) => process::block_on(one_thread(), oncall::rates::run(args)),
        Command::Status(args) => process::block_on(one_thread(), oncall::status::run(args)),
        Command::Rules(args) => process::block_on(one_thread(), oncall::rules::run(args)),
        Command::Inventory(args) => process::block_on(one_thread(), oncall::inventory::run(args)),
        Command::Thresholds(args) => process::block_on(one_thread(), oncall::thresholds::run(args)),
        Command::RemoveHost(args) => process::block_on(one_thread(), oncall::remove_host::run(args)),
        Command::ClearService(args) => process::block_on(one_thread(), oncall::uncounted::clear(args)),
        Command::RemoveDeletedNodes(args) => process::block_on(one_thread(), oncall::deleted_nodes::run(args)),
        Command::Certificates(args) => process::block_on(one_thread(), oncall::certificates::run(args)),
        Command::Demo(args) => process::block_on(one_thread(), demo::serve(args)),
        Command::Init(args) => init::run(&args),
        Command::Agent(args) => process::run_node(args, one_thread(), backtrail_agent::run),
        Command::Coordinator(args) => {
            let mut runtime = all_cores();
            runtime.worker_threads(args.role.config.worker_threads());
            process::run_node(args, runtime, async |role, stop| backtrail_coordinator::run(role.config, stop).await)
        }
        Command::Store(args) => {
            let mut runtime = all_cores();
            runtime.worker_threads(args.role.config.worker_threads());
            process::run_node(*args, runtime, async |role, stop| backtrail_store::run(role.config, stop).await)
        }
        Command::Stores { command, .. } => process::block_on(one_thread(), admin::run(command)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "backtrail", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}

#[test]
fn flags_of_the_stores_command_override_its_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "data-dir = 'x'\npeers = ['old:1']\ncluster-key = '7'").unwrap();
    let (file, key) = (file.path().to_str().unwrap(), backtrail_node::parse::cluster_key("7").unwrap());
    let cases: [(&[&str], _); 3] = [
        (&["bootstrap"], "old:1"),
        (&["--stores", "new:1", "bootstrap"], "new:1"),
        (&["bootstrap", "--stores", "new:1"], "new:1"),
    ];
    for (words, expected) in cases {
        let words = [&["backtrail", "stores", "--config", file], words].concat();
        let Command::Stores { command, .. } = parse(words.iter().map(Into::into).collect()) else { panic!() };
        assert_eq!((command.stores, command.cluster_key), (vec![expected.to_owned()], key));
    }
}

#[test]
fn the_flags_of_every_command_are_consistent() {
    Cli::command().debug_assert();
}
