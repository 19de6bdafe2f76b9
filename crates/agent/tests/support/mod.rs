//! A real agent process, and a stand-in coordinator that collects whatever it is offered.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use backtrail_model::proto::{self, Fields};
use backtrail_model::record::{Body, Header, Record};
use backtrail_model::tier::Identity;
use backtrail_model::version::{Version, Versions};
use backtrail_model::{Fingerprint, Sketch, Threshold, Ticket, TraceId, Trigger};
use backtrail_span::{Template, group};
use backtrail_wire::frame::{Codec, HEADER_LEN};
use backtrail_wire::link::{OfferReason, Outcome, RollCall, ToAgent, ToCoordinator};
use backtrail_wire::uplink::{self, Received};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Holds the agent's flags, one a line, in a copy of this program that is to be the agent.
const FLAGS_VARIABLE: &str = "AGENT_FLAGS";
/// The only services whose operations have a threshold.
pub const ALWAYS_SLOW: &str = "jobs";
pub const NEVER_SLOW: &str = "quotes";

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    config: backtrail_agent::Config,
}

/// In a process that [`AgentProcess::start`] made, runs the agent and exits. Otherwise does nothing.
pub fn become_agent_if_asked() {
    let Ok(flags) = std::env::var(FLAGS_VARIABLE) else { return };
    let config = Flags::parse_from(["agent"].into_iter().chain(flags.lines())).config;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let result = runtime.block_on(async {
        let (shutdown, mut terminate) = (CancellationToken::new(), signal(SignalKind::terminate())?);
        let stop = shutdown.clone().drop_guard();
        tokio::spawn(async move { (terminate.recv().await, drop(stop)) });
        backtrail_agent::run(config, shutdown).await
    });
    // The test harness would swallow `eprintln!`.
    std::process::exit(result.inspect_err(|error| _ = writeln!(std::io::stderr(), "{error:#}")).is_err().into());
}

pub struct AgentProcess {
    pub child: Child,
    pub http: SocketAddr,
    pub otlp: SocketAddr,
}

impl AgentProcess {
    /// Runs this program again with `arguments`, which must lead it to [`become_agent_if_asked`].
    pub fn start(arguments: &[&str], data_dir: &Path, coordinator: SocketAddr, flags: &[&str]) -> Self {
        Self::spawn(data_dir, coordinator, flags, |flags| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(arguments).env(FLAGS_VARIABLE, flags);
            command
        })
    }

    /// Runs the agent of a `backtrail` program, which may be of the last release.
    #[allow(dead_code)]
    pub fn start_program(program: &Path, data_dir: &Path, coordinator: SocketAddr, flags: &[&str]) -> Self {
        Self::spawn(data_dir, coordinator, flags, |flags| {
            let mut command = Command::new(program);
            command.arg("agent").args(flags.lines());
            command
        })
    }

    fn spawn(data_dir: &Path, coordinator: SocketAddr, flags: &[&str], command: impl FnOnce(&str) -> Command) -> Self {
        // A child that another test starts meanwhile would hold a copy of the listeners, and so keep their ports taken.
        static STARTING: Mutex<()> = Mutex::new(());
        let _alone = STARTING.lock();
        // On 127.0.0.1 any outgoing connection could take the port before the agent binds it.
        let address = Ipv4Addr::from(rand::random_range(0x7f01_0000..0x7fff_0000_u32));
        let [http, otlp] =
            [(); 2].map(|()| TcpListener::bind((address, 0)).unwrap()).map(|port| port.local_addr().unwrap());
        let (data_dir, flags) = (data_dir.display(), flags.join("\n"));
        let flags = format!(
            "--name=host\n--http={http}\n--data-dir={data_dir}\n--coordinators={coordinator}\n\
             --otlp-grpc=127.0.0.1:0\n--otlp-http={otlp}\n{flags}"
        );
        let _spawning = SPAWNING.lock().unwrap_or_else(std::sync::PoisonError::into_inner);
        Self { child: command(&flags).stdout(Stdio::null()).spawn().unwrap(), http, otlp }
    }

    /// The status and body, or `None` if the agent does not answer.
    pub fn request(&self, method: &str, path: &str) -> Option<(u16, String)> {
        exchange(self.http, method, path, "")
    }

    /// The body of the answer to an OTLP/JSON request, which must be 200.
    pub fn export(&self, request: &serde_json::Value) -> serde_json::Value {
        let (status, body) = exchange(self.otlp, "POST", "/v1/traces", &request.to_string()).unwrap();
        assert_eq!(status, 200, "{body}");
        serde_json::from_str(&body).unwrap()
    }

    pub fn wait_until_ready(&self) {
        eventually("the agent is ready", || self.request("GET", "/ready").is_some_and(|(status, _)| status == 200));
    }

    /// The sum of the metric over its labels.
    pub fn metric(&self, name: &str) -> f64 {
        let (text, name) = (self.request("GET", "/metrics").unwrap().1, format!("backtrail_agent_{name}"));
        let lines =
            text.lines().filter(|line| line.strip_prefix(&name).is_some_and(|rest| rest.starts_with(['{', ' '])));
        lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }
}

fn exchange(address: SocketAddr, method: &str, path: &str, body: &str) -> Option<(u16, String)> {
    let (mut socket, mut response) = (TcpStream::connect(address).ok()?, String::new());
    let headers = format!("host: {address}\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
    socket.write_all(format!("{method} {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes()).ok()?;
    socket.read_to_string(&mut response).ok()?;
    Some((response.get(9..12)?.parse().ok()?, response.split_once("\r\n\r\n")?.1.to_owned()))
}

impl Drop for AgentProcess {
    fn drop(&mut self) {
        let _ = (self.child.kill(), self.child.wait());
    }
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < Duration::from_secs(60), "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub enum Seen<'a> {
    /// A trace's Span records, and whether any of it was evicted.
    Trace(TraceId, &'a [u8], bool),
    /// A trigger's trace, and whether it is undecided.
    Offer(TraceId, bool),
    Goodbye,
    Progress,
    Status,
}

/// A number for each epoch: the last transaction that it told of, or its last status.
pub type HeardOf = Mutex<HashMap<Option<u64>, u64>>;

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Rolls {
    /// Fingerprints a second in roll calls, all of random traces
    #[arg(long, default_value_t = 0)]
    called: u64,
}

/// Listens on loopback for the rest of the process's life, and answers once in each `flush` interval.
pub fn coordinator(flush: Duration, rolls: Rolls, seen: impl FnMut(Seen<'_>) + Send + 'static) -> SocketAddr {
    coordinator_of(Arc::default(), flush, rolls, seen)
}

/// As [`coordinator`], with a store that may outlive it.
pub fn coordinator_of(
    store: Arc<HeardOf>,
    flush: Duration,
    rolls: Rolls,
    seen: impl FnMut(Seen<'_>) + Send + 'static,
) -> SocketAddr {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(seen)));
    let address = listener.local_addr().unwrap();
    let heard_of = Arc::<HeardOf>::default();
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let (seen, heard_of, store) = (seen.clone(), heard_of.clone(), store.clone());
            std::thread::spawn(move || {
                serve(socket, (flush, rolls), (&heard_of, &store), |event| seen.lock().unwrap()(event))
            });
        }
    });
    address
}

pub fn greet(socket: &mut TcpStream, codec: &mut Codec) -> std::io::Result<()> {
    let (mut theirs, mut greeting) = ([0; HEADER_LEN + 3], Vec::new());
    socket.read_exact(&mut theirs)?;
    let [.., oldest, newest, _] = theirs.map(Version);
    codec.writing(Version::FIRST).encode(&[(Versions::OURS, Identity::default())], false, &mut greeting);
    codec.writing(Versions::OURS.agree(Versions { oldest, newest }).unwrap());
    socket.write_all(&greeting)
}

fn serve(
    mut socket: TcpStream,
    (flush, Rolls { called }): (Duration, Rolls),
    (heard_of, store): (&HeardOf, &HeardOf),
    mut seen: impl FnMut(Seen<'_>),
) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut codec, mut input, mut chunk) = (Codec::default(), Vec::new(), vec![0; 8 << 20]);
    let mut collections = HashMap::<Ticket, (TraceId, Trigger, Vec<u8>, u64)>::new();
    let mut templates = Vec::<Template>::new();
    greet(&mut socket, &mut codec)?;
    let (mut tickets, mut replies, mut epoch) = (0, Vec::new(), None);
    let (started, mut round) = (Instant::now(), 0);
    loop {
        if called > 0 && epoch.is_some() {
            let count = ((started.elapsed().as_secs_f64() * called as f64) as u64).saturating_sub(round).max(1);
            let fingerprints = rand::random_iter().take(count as usize).map(Fingerprint).collect();
            round += count;
            let asked = [fingerprints, <_>::default(), <_>::default()];
            replies.push(ToAgent::RollCall(Box::new(RollCall { round, asked, ..RollCall::default() })));
        }
        let mut output = Vec::new();
        codec.encode(&std::mem::take(&mut replies), false, &mut output);
        std::thread::sleep(flush);
        socket.write_all(&output)?;
        let len = socket.read(&mut chunk)?;
        if len == 0 {
            return Ok(());
        }
        input.extend_from_slice(&chunk[..len]);
        let used = uplink::receive(&mut codec, &input, |received| match received {
            Received::Message(ToCoordinator::Offer(offer)) => match offer.reason {
                ref reason @ (OfferReason::Fired { trigger, .. } | OfferReason::Orphaned { trigger, .. }) => {
                    let is_undecided = matches!(reason, OfferReason::Fired { cause, .. } if cause.is_undecided);
                    seen(Seen::Offer(offer.trace, is_undecided));
                    tickets += 1;
                    replies.push(ToAgent::OffersRead(tickets));
                    collections.insert(Ticket(tickets), (offer.trace, trigger, Vec::new(), 0));
                    replies.push(ToAgent::Ask {
                        links: [].into(),
                        trace: offer.trace,
                        ticket: Ticket(tickets),
                        trigger,
                        allowance: u64::MAX,
                    });
                }
                OfferReason::Late | OfferReason::LateAndLost => {
                    replies.push(ToAgent::Release { trace: offer.trace, ticket: None, outcome: Outcome::Closed });
                }
            },
            Received::Template(definition) => {
                let base = Template::base_of(definition).map(|base| &templates[base as usize]);
                templates.push(Template::from_definition(definition, base).unwrap());
            }
            Received::NoTemplates => templates.clear(),
            Received::Piece(parcel) => {
                let piece = parcel.label;
                let Some((trace, trigger, stream, taken)) = collections.get_mut(&piece.ticket) else { return };
                for sent in parcel.groups().map(Option::unwrap) {
                    let (header, mut spans) =
                        (Header { trace: *trace, visit: sent.visit, source: sent.source, flags: 0 }, Vec::new());
                    group::decode(sent.bytes, |number| templates.get(number as usize), &mut spans);
                    for (_, span) in Fields::new(&spans) {
                        let proto::Value::Bytes(span) = span else { panic!("a group holds only spans") };
                        Record { header, body: Body::Span(span) }.append_to(stream);
                    }
                }
                *taken += u64::from(piece.record_bytes);
                if piece.left == 0 {
                    seen(Seen::Trace(*trace, stream, piece.evicted));
                    let outcome = Outcome::Stored { class: trigger.class, by: Some(trigger.id), taken: *taken };
                    replies.push(ToAgent::Covered { trace: *trace, triggers: [(trigger.id, 1)].into() });
                    replies.push(ToAgent::Release { trace: *trace, ticket: Some(piece.ticket), outcome });
                    collections.remove(&piece.ticket);
                }
            }
            Received::Message(ToCoordinator::Hello(hello)) if epoch.is_none() => {
                epoch = Some(hello.info.epoch.0);
                let transaction = heard_of.lock().unwrap().get(&epoch).copied();
                replies.extend(transaction.map(|transaction| ToAgent::HeardOf { transaction }));
                replies.extend(store.lock().unwrap().get(&epoch).map(|&sequence| ToAgent::Reported { sequence }));
                replies.push(ToAgent::Welcome);
                replies.extend(hello.awaits_rules.then(|| ToAgent::Rules(Arc::default())));
            }
            Received::Message(ToCoordinator::Progress { transaction }) => {
                heard_of.lock().unwrap().insert(epoch, transaction);
                seen(Seen::Progress);
            }
            Received::Message(ToCoordinator::Status { status, .. }) => {
                let mut store = store.lock().unwrap();
                let last = store.entry(epoch).or_default();
                *last = status.sequence.max(*last);
                seen(Seen::Status);
            }
            Received::Message(ToCoordinator::Sketches(sketches)) => {
                let threshold = |Sketch { service, operation, .. }| {
                    let (_, slow_ns) =
                        [(ALWAYS_SLOW, 0), (NEVER_SLOW, 1 << 40)].into_iter().find(|it| service == it.0)?;
                    Some(Threshold { service, operation, slow_ns, is_own: true })
                };
                replies.push(ToAgent::Thresholds(sketches.into_iter().filter_map(threshold).collect()));
            }
            Received::Message(ToCoordinator::Ping) => replies.push(ToAgent::Pong),
            Received::Message(ToCoordinator::Goodbye { .. }) => seen(Seen::Goodbye),
            _ => {}
        });
        input.drain(..used.unwrap());
    }
}

/// A child has this process's descriptors until it has begun its program. So a ring that is open as another test starts an agent
/// stays locked for that moment, and its writer passes for alive.
pub static SPAWNING: std::sync::Mutex<()> = std::sync::Mutex::new(());
