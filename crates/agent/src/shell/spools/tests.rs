//! Spools that a stand-in plug-in writes, against a real pool.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::process::{Command, Stdio};
use std::sync::{RwLock, RwLockReadGuard};

use backtrail_model::trail::{CRUMB_FILE, KEY_FILE};
use backtrail_model::{ClusterKey, Epoch, HostId, RefusalReason, Ticket, Trigger, TriggerId, proto};
use backtrail_wire::link::{ToAgent, ToCoordinator};

use super::*;
use crate::Now;
use crate::{MIN_POOL_BYTES, Memory, Settings};

const NOW: Now = Now { ms: 1_000, unix_us: 0 };
const KEY: TrailKey = TrailKey([7; 16]);
const SPOOL: &str = "00000000000000a1.spool";
const SOURCE: &str = "{\"scopeSpans\":[{}]}\n";

/// A child has copies of all descriptors until its program starts, which would hide another test's plug-in's death.
static SPAWNING: RwLock<()> = RwLock::new(());

struct Plugin {
    file: File,
    end: u64,
    _socket: UnixListener,
    _no_spawning: RwLockReadGuard<'static, ()>,
}

impl Plugin {
    fn start(folder: &Path) -> Self {
        let _no_spawning = SPAWNING.read().unwrap();
        let socket = UnixListener::bind(folder.join("00000000000000a1.sock")).unwrap();
        Self { file: new_file(folder), end: 1 << 20, _socket: socket, _no_spawning }
    }

    fn write(&mut self, text: &(impl AsRef<[u8]> + ?Sized)) {
        let text = text.as_ref();
        self.file.write_all_at(text, self.end).unwrap();
        self.end += text.len() as u64;
    }

    fn list(&self, slot: u64, trace: u128) {
        let visit = [&trace.to_be_bytes()[..], &0x2a_u64.to_le_bytes()].concat();
        self.file.write_all_at(&visit, (768 << 10) + 32 * slot).unwrap();
    }
}

fn new_file(folder: &Path) -> File {
    let file = File::create_new(folder.join(SPOOL)).unwrap();
    file.write_all_at(b"BTSPOOL1", 0).unwrap();
    file.write_all_at(SOURCE.as_bytes(), 128).unwrap();
    file.set_len(1 << 20).unwrap();
    file
}

fn line(trace: u128, stamp: &str, more_fields: &str) -> String {
    let stamp = serde_json::json!({"key": "backtrail.visit", "value": {"stringValue": stamp}});
    format!("0 {{\"traceId\":\"{trace:032x}\",\"spanId\":\"{:016x}\",\"attributes\":[{stamp}]{more_fields}}}\n", 1)
}

fn begin(trace: u128) -> String {
    line(trace, "1 2a note 0\nbegin entry 1 0  GET /\n.", "")
}

/// A visit's only span, which fires one error trigger each time that it is read.
fn failure(trace: u128, name_len: usize) -> String {
    let fields = format!(",\"name\":\"{}\",\"status\":{{\"code\":2}}", "x".repeat(name_len));
    line(trace, "1 2a entry 0\nend 1\n.", &fields)
}

struct Host {
    agent: Agent,
    spools: Spools,
}

impl Host {
    fn start(folder: &Path) -> Self {
        Self::open(folder, Memory::anonymous(MIN_POOL_BYTES.max(16 << 20)).unwrap())
    }

    fn open(folder: &Path, memory: Memory) -> Self {
        let settings = Settings {
            name: "host".into(),
            addresses: Vec::new(),
            key: ClusterKey(7),
            coordinators: vec![HostId(1)],
            horizon_ms: 60_000,
            fresh_epoch: Epoch(9),
            boot: 0,
        };
        let mut agent = Agent::open(settings, memory, NOW);
        Self { spools: Spools::open(folder.into(), KEY, &mut agent, &|| NOW).unwrap(), agent }
    }

    /// Returns the error triggers and the dropped records so far.
    fn drain(&mut self) -> (u64, u64) {
        self.spools.drain(&mut self.agent, &|| NOW, true);
        let status = self.agent.status();
        (status.ledger[Class::Error as usize].fired, status.dropped_records)
    }
}

#[test]
fn a_process_that_died_mid_line_while_no_agent_ran_fires_a_crash_for_its_open_visit() {
    let folder = tempfile::tempdir().unwrap();
    let mut plugin = Plugin::start(folder.path());
    plugin.write(&(begin(1) + &line(1, "1 2a entry 0\nend 1\n.", "") + &begin(2) + &failure(2, 1)[..50]));
    drop(plugin);
    let mut host = Host::start(folder.path());
    assert_eq!(host.drain(), (1, 0));
    assert_eq!([1, 2].map(|trace| host.agent.is_pinned(trace.into())), [false, true]);
    let mut left = Vec::from_iter(fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().file_name()));
    left.sort();
    assert_eq!(left, [CRUMB_FILE, KEY_FILE]);
    assert_eq!(fs::read(folder.path().join(CRUMB_FILE)).unwrap(), host.agent.crumb().to_text());
}

#[test]
fn a_visit_stays_open_across_a_restart_until_its_process_dies() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.write(&begin(1));
    assert_eq!(host.drain(), (0, 0));
    let mut host = Host::open(folder.path(), host.agent.into_memory());
    assert_eq!(host.drain(), (0, 0));
    drop(plugin);
    assert_eq!(host.drain(), (1, 0));
}

#[test]
fn a_death_fires_for_a_plug_ins_visit_that_has_been_quiet_since_its_pool_was_lost() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    let end = |trace| line(trace, "1 2a note 0\nend 0\n.", "");
    plugin.write(&(begin(1) + &begin(2)));
    // Enough others come and go for the list to be written afresh.
    for trace in 10..1_000 {
        plugin.write(&(begin(trace + 1) + &end(trace)));
        assert_eq!(host.drain(), (0, 0));
    }
    assert!(fs::metadata(folder.path().join(SPOOL).with_extension("open")).unwrap().len() < 30_000);
    let mut host = Host::start(folder.path());
    plugin.write(&(end(2) + &end(1_000)));
    assert_eq!(host.drain(), (0, 0));
    let mut host = Host::start(folder.path());
    drop(plugin);
    assert_eq!(host.drain(), (1, 0));
    assert!(host.agent.is_pinned(1.into()));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2, "only the key and the crumb are left");
}

#[test]
fn a_death_fires_for_a_plug_ins_quiet_visit_though_the_agents_folder_was_emptied() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.write(&begin(1));
    assert_eq!(host.drain(), (0, 0));
    let spool = folder.path().join(SPOOL);
    [spool.with_extension("open"), spool].into_iter().for_each(|path| fs::remove_file(path).unwrap());
    plugin.file = new_file(folder.path());
    plugin.list(8_191, 1);
    let mut host = Host::start(folder.path());
    assert_eq!(host.drain(), (0, 0));
    drop(plugin);
    assert_eq!(host.drain(), (1, 0));
    assert!(host.agent.is_pinned(1.into()));
}

#[test]
fn a_listed_visit_fires_once_whether_or_not_its_begin_was_dropped_unless_it_has_ended() {
    for dropped in [0_u64, 1] {
        let folder = tempfile::tempdir().unwrap();
        let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
        plugin.write(&(begin(1) + &begin(2) + &line(2, "1 2a entry 0\nend 1\n.", "")));
        plugin.file.write_all_at(&dropped.to_le_bytes(), 8).unwrap();
        (1..=3).for_each(|trace| plugin.list(trace, trace.into()));
        assert_eq!(host.drain(), (0, dropped));
        drop(plugin);
        assert_eq!(host.drain(), (2, dropped));
        assert_eq!([1, 2, 3].map(|trace| host.agent.is_pinned(trace.into())), [true, false, true]);
    }
}

#[test]
fn a_spools_listing_shows_a_hang_with_no_begin_and_a_success_with_no_end() {
    for is_whole in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
        // 1 has ended or is yet to be listed, 2 hangs, and 3 is a stream.
        plugin.write(&begin(1));
        plugin.file.write_all_at(&4_u64.to_le_bytes(), 8).unwrap();
        plugin.file.write_all_at(&if is_whole { plugin.end } else { 1 << 20 }.to_le_bytes(), 72).unwrap();
        for (trace, state) in [(2, 1), (3, 2)] {
            plugin.list(trace, trace.into());
            plugin.file.write_all_at(&[state], (768 << 10) + 32 * trace + 24).unwrap();
        }
        for now in (1..40).map(|second| Now { ms: 1_000 * second, unix_us: 0 }) {
            host.spools.drain(&mut host.agent, &|| now, true);
            host.agent.advance(now);
        }
        assert_eq!([1, 2, 3].map(|trace| host.agent.is_pinned(trace.into())), [!is_whole, true, false]);
        drop(plugin);
        host.spools.drain(&mut host.agent, &|| Now { ms: 40_000, unix_us: 0 }, true);
        assert_eq!(host.agent.status().ledger[Class::Error as usize].fired, if is_whole { 2 } else { 3 });
    }
}

#[test]
fn an_older_plug_ins_sources_are_not_taken_for_open_visits() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.file.write_all_at((" ".repeat(800 << 10) + SOURCE).as_bytes(), 128).unwrap();
    drop(plugin);
    assert_eq!(host.drain(), (0, 0));
}

#[test]
fn a_line_is_read_once_on_whichever_side_of_the_pools_commit_the_agent_is_killed() {
    for pool_committed in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut plugin = Plugin::start(folder.path());
        let mut host = Host::start(folder.path());
        plugin.write(&failure(1, 1));
        let reader = host.spools.by_process.get_mut(&0xa1).unwrap().reader.as_mut().unwrap();
        let mut slice = Slice::default();
        reader.look().unwrap();
        assert!(reader.read(&mut slice).unwrap());
        reader.stage(host.agent.epoch(), 1).unwrap();
        let batch = Batch { sources: &reader.sources, records: &slice.records, ..Batch::new(Feed::Process(0xa1)) };
        host.agent.ingest(NOW, &batch);
        host.agent.set_receipt(1);
        if pool_committed {
            host.agent.commit();
        }
        assert_eq!(Host::open(folder.path(), host.agent.into_memory()).drain(), (1, 0), "{pool_committed}");
    }
}

#[test]
fn long_lines_are_read_and_their_memory_is_freed() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    (1..=8).for_each(|trace| plugin.write(&failure(trace, 300_000)));
    assert_eq!(host.drain(), (8, 0));
    assert!(plugin.file.metadata().unwrap().blocks() * 512 < 200_000);
}

#[test]
fn drops_bad_lines_and_a_damaged_file_are_losses() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.write(&["\n", "0 {\n", "0 {}\n", "x {}\n", &failure(2, 1)].concat());
    plugin.file.write_all_at(&3_u64.to_le_bytes(), 8).unwrap();
    assert_eq!([host.drain(), host.drain()], [(1, 7); 2]);
    plugin.file.set_len(0).unwrap();
    assert_eq!([host.drain(), host.drain()], [(1, 8), (1, 9)]);
}

#[test]
fn a_process_that_replaces_its_spool_keeps_its_open_visits_and_the_lines_of_both_files() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.write(&(begin(1) + &begin(2)));
    assert_eq!(host.drain(), (0, 0));
    plugin.write(&failure(3, 1));
    fs::remove_file(folder.path().join(SPOOL)).unwrap();
    (plugin.file, plugin.end) = (new_file(folder.path()), 1 << 20);
    plugin.write(&(line(1, "1 2a entry 0\nend 1\n.", "") + &failure(4, 1)));
    assert_eq!(host.drain(), (2, 0));
    drop(plugin);
    assert_eq!(host.drain(), (3, 0));
    assert_eq!([1, 2].map(|trace| host.agent.is_pinned(trace.into())), [false, true]);
}

#[test]
fn failures_that_a_full_spool_dropped_are_refused_triggers() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.file.write_all_at(&(2_u64 << 32 | 5).to_le_bytes(), 8).unwrap();
    assert_eq!([host.drain(), host.drain()], [(2, 5); 2]);
    assert_eq!(host.agent.status().ledger[Class::Error as usize].refused[RefusalReason::LaneFull as usize], 2);
}

#[test]
fn a_request_whose_client_gave_up_fires_as_slow() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.write(&(begin(1) + &line(1, "1 2a cancelled 0\nend 1\n.", "")));
    assert_eq!(host.drain(), (0, 0));
    assert_eq!(host.agent.status().ledger[Class::Slow as usize].fired, 1);
}

#[test]
fn in_a_shared_folder_the_group_can_read_the_key_and_no_applications_file() {
    const GROUP_ENTRY: [u8; 2] = [4, 0];
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o3770)).unwrap();
    let mut host = Host::start(folder.path());
    fs::remove_file(folder.path().join(KEY_FILE)).unwrap();
    host.drain();
    new_file(folder.path()).set_permissions(fs::Permissions::from_mode(0o660)).unwrap();
    let groups_permissions = |name: &str| {
        let (path, mut list) = (folder.path().join(name), [0; 64]);
        match rustix::fs::getxattr(&path, "system.posix_acl_access", &mut list) {
            Ok(len) => list[4..len].chunks(8).find(|entry| entry.starts_with(&GROUP_ENTRY)).unwrap()[2].into(),
            Err(_) => fs::metadata(path).unwrap().mode() >> 3 & 7,
        }
    };
    assert_eq!([KEY_FILE, SPOOL].map(groups_permissions), [4, 0]);
    assert_eq!(backtrail_ring::trail_key(folder.path()), Some(KEY));
}

#[test]
fn a_process_that_has_closed_its_socket_lives_while_its_spool_is_locked() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    plugin.file.lock().unwrap();
    plugin.write(&begin(1));
    let Plugin { file, _socket: socket, .. } = plugin;
    drop(socket);
    assert_eq!(host.drain(), (0, 0));
    drop(file);
    assert_eq!(host.drain(), (1, 0));
}

#[test]
fn the_folders_owner_can_read_the_key() {
    let folder = tempfile::tempdir().unwrap();
    // Only root can give the folder away, or read the rings in one that is another user's.
    let _ = std::os::unix::fs::chown(folder.path(), Some(65_534), None);
    let mut host = Host::start(folder.path());
    let key = || fs::metadata(folder.path().join(KEY_FILE)).map(|file| (file.uid(), file.ino())).unwrap();
    let (first, _kept) = (key(), File::open(folder.path().join(KEY_FILE)));
    host.drain();
    assert_eq!((first.0, key()), (folder.path().metadata().unwrap().uid(), first));
}

#[test]
fn a_death_is_seen_though_a_forked_child_keeps_the_socket() {
    const PROGRAM: &str = "import os, socket, sys
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
listener.listen()
os.fork()
os.write(1, b'!')
os.read(0, 1)";
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new("python3");
    command.args(["-c", PROGRAM]).arg(folder.path().join(SPOOL).with_extension(SOCKET_EXTENSION));
    let spawning = SPAWNING.write().unwrap();
    let mut parent = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let _keeps_the_child = parent.stdin.take();
    parent.stdout.as_mut().unwrap().read_exact(&mut [0; 2]).unwrap();
    drop(spawning);
    let mut lifeline = Lifeline::of(&folder.path().join(SPOOL));
    assert!(!lifeline.is_cut() && !lifeline.is_cut());
    parent.kill().and_then(|()| parent.wait()).unwrap();
    assert!(lifeline.is_cut());
}

fn field(number: u32, content: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    proto::write_field(&mut out, number, proto::Value::Bytes(content));
    out
}

fn protobuf_line(trace: u128, stamp: &str, more_fields: &[u8]) -> Vec<u8> {
    let stamp = [field(1, b"backtrail.visit"), field(2, &field(1, stamp.as_bytes()))].concat();
    let span = [field(1, &trace.to_be_bytes()), field(2, &[1; 8]), field(9, &stamp), more_fields.to_vec()].concat();
    [&(span.len() as u32 + 2).to_le_bytes()[..], &[0, 0], &span].concat()
}

impl Plugin {
    fn start_protobuf(folder: &Path) -> Self {
        let plugin = Self::start(folder);
        plugin.file.write_all_at(b"BTSPOOL2", 0).unwrap();
        plugin.file.write_all_at(&[&[2, 0, 0, 0][..], &field(2, b""), &[0; 32]].concat(), 128).unwrap();
        plugin
    }
}

#[test]
fn a_protobuf_line_counts_once_when_its_last_byte_is_there() {
    let folder = tempfile::tempdir().unwrap();
    let (mut plugin, mut host) = (Plugin::start_protobuf(folder.path()), Host::start(folder.path()));
    for byte in protobuf_line(1, "1 2a entry 0\nend 1\n.", &field(15, &[0x18, 2])) {
        assert_eq!(host.drain(), (0, 0));
        plugin.write(&[byte]);
    }
    assert_eq!([host.drain(), host.drain()], [(1, 0); 2]);
    plugin.write(&[0; 4]);
    assert_eq!(host.drain(), (1, 1), "a length of zero is damage");
}

#[test]
fn a_hook_that_does_not_fit_makes_the_host_one_with_an_exporter() {
    let folder = tempfile::tempdir().unwrap();
    let (mut plugin, mut host) = (Plugin::start_protobuf(folder.path()), Host::start(folder.path()));
    plugin.write(&protobuf_line(1, "1 2a note 0\nbegin entry 1 0  GET /\n.", &[]));
    assert_eq!((host.drain(), host.agent.exported_ms()), ((0, 0), None));
    plugin.write(&protobuf_line(1, "unfit", &field(5, b"no propagator")));
    assert_eq!((host.drain(), host.agent.exported_ms()), ((0, 0), Some(NOW.ms)));
}

#[test]
fn a_mapped_writers_line_counts_once_the_header_has_its_end() {
    let folder = tempfile::tempdir().unwrap();
    let mut plugin = Plugin::start_protobuf(folder.path());
    let publish = |plugin: &Plugin| plugin.file.write_all_at(&plugin.end.to_le_bytes(), 64).unwrap();
    plugin.file.set_len(2 << 20).unwrap();
    publish(&plugin);
    let mut host = Host::start(folder.path());
    plugin.write(&protobuf_line(1, "1 2a entry 0\nend 1\n.", &field(15, &[0x18, 2])));
    assert_eq!(host.drain(), (0, 0));
    publish(&plugin);
    assert_eq!([host.drain(), host.drain()], [(1, 0); 2]);
}

#[test]
fn sources_share_the_first_ones_resource_up_to_a_bound() {
    for (scopes, service) in [(100_u16, Some("rates")), (1_000, None)] {
        let folder = tempfile::tempdir().unwrap();
        let (mut plugin, mut host) = (Plugin::start_protobuf(folder.path()), Host::start(folder.path()));
        let pair = |key: &[u8], text: &[u8]| field(1, &[field(1, key), field(2, &field(1, text))].concat());
        let resource = [pair(b"service.name", b"rates"), pair(b"class.path", &[b'x'; 100_000])].concat();
        let framed = |line: &[u8]| [&(line.len() as u32).to_le_bytes(), line].concat();
        let first = framed(&[field(1, &resource), field(2, b"")].concat());
        plugin.file.write_all_at(&[first, framed(&field(2, b"")).repeat(scopes.into())].concat(), 128).unwrap();
        let mut line = protobuf_line(1, "1 2a entry 0\nend 1\n.", &[]);
        line[4..6].copy_from_slice(&scopes.to_le_bytes());
        plugin.write(&line);
        host.drain();
        let reader = &host.spools.by_process[&0xa1].reader;
        assert_eq!(reader.as_ref().map(|reader| &*reader.sources[100].service), service);
    }
}

#[test]
fn a_visit_is_dated_by_the_reading_of_its_end_and_not_by_later_records_of_other_traces() {
    let folder = tempfile::tempdir().unwrap();
    let (mut host, mut plugin) = (Host::start(folder.path()), Plugin::start(folder.path()));
    let at = |ms: u64| Now { ms, unix_us: ms * 1_000 };
    let begin_at = |trace, ms: u64| line(trace, &format!("1 2a note 0\nbegin entry {ms}000000/{ms} 0  GET /\n."), "");
    for (ms, text) in
        [(5_005, begin_at(1, 5_000)), (5_010, line(1, "1 2a entry 0\nend 1\n.", "")), (5_990, begin_at(2, 5_990))]
    {
        plugin.write(&text);
        host.spools.drain(&mut host.agent, &|| at(ms), true);
    }
    let id = TriggerId { host: HostId(99), epoch: Epoch(9), sequence: 0 };
    let trigger = Trigger::new(id, Class::Error, 0, 0);
    host.agent.link_up(at(5_990), 0);
    host.agent.receive(
        at(5_990),
        0,
        ToAgent::Ask { trace: 1.into(), ticket: Ticket(1), trigger, allowance: 1 << 20, links: [].into() },
    );
    host.agent.advance(at(5_990));
    let date =
        |message: &ToCoordinator| if let ToCoordinator::Piece(piece) = message { piece.newest_at_ms } else { None };
    assert_eq!(host.agent.output(0).iter().find_map(date), Some(5_100));
}
