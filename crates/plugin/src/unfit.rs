//! A process's word that it misses work, for an agent that is not at its endpoint.
//!
//! A ring has no place for that word. So it goes in a spool of one line, which the agent reads and removes, as it does
//! any spool whose writer has ended. crates/agent/src/shell/spool.rs specifies the file.

use std::fs::{self, File, Permissions};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use backtrail_model::TraceId;
use backtrail_model::trail::KEY_FILE;

use crate::relay::{message, resource_spans, stamped};
use crate::{Origin, new_span_id};

const LISTED_TO_AT: u64 = 72;
const SOURCES_AT: u64 = 128;
const LINES_AT: u64 = 1 << 20;
const SET_GROUP_ID: u32 = 0o2000;

/// Makes the host `unverified`, if an agent has left its key in `folder`. Repeat it once a second.
pub fn report_unfit(folder: &Path, origin: &Origin, reason: &str) -> io::Result<()> {
    // A service has one such file at a time, however long its agent is down.
    let mut name = DefaultHasher::new();
    origin.source.service.hash(&mut name);
    let path = folder.join(format!("{:016x}.spool", name.finish()));
    if path.exists() || !folder.join(KEY_FILE).exists() {
        return Ok(());
    }
    let draft = folder.join(format!("{:016x}.draft", new_span_id()));
    let file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let written =
        fill(&file, origin, reason).and_then(|()| share(&file, folder)).and_then(|()| fs::rename(&draft, path));
    written.inspect_err(|_| drop(fs::remove_file(&draft)))
}

fn fill(file: &File, origin: &Origin, reason: &str) -> io::Result<()> {
    let framed = |content: &[u8]| [&(content.len() as u32).to_le_bytes(), content].concat();
    let note = message(&[(2, &[0xff; 8]), (5, reason.as_bytes())]);
    let line = framed(&[&0u16.to_le_bytes()[..], &stamped(TraceId([0xff; 16]), &note, "unfit")].concat());
    file.write_all_at(b"BTSPOOL2", 0)?;
    file.write_all_at(&(LINES_AT + line.len() as u64).to_le_bytes(), LISTED_TO_AT)?;
    file.write_all_at(&framed(&resource_spans(&origin.source, None)), SOURCES_AT)?;
    file.write_all_at(&line, LINES_AT)
}

/// Opens the file to the agent, as a ring is.
fn share(file: &File, folder: &Path) -> io::Result<()> {
    let folder = fs::metadata(folder)?;
    if folder.mode() & SET_GROUP_ID != 0 {
        file.set_permissions(Permissions::from_mode(0o660))
    } else if file.metadata()?.uid() == 0 {
        fchown(file, Some(folder.uid()), None)
    } else {
        Ok(())
    }
}
