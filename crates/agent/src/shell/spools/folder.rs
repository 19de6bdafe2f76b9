//! What the agent provides in the folder that it shares with the applications.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use backtrail_model::Crumb;
use backtrail_model::trail::{CRUMB_FILE, KEY_FILE, TrailKey};
use rustix::fs::{Mode, XattrFlags};

/// Leaves the key and the crumb there, for every user who may record, and keeps those users from each other's files.
pub fn prepare(folder: &Path, key: TrailKey, crumb: Crumb) -> io::Result<()> {
    let found = fs::metadata(folder)?;
    let is_shared = Mode::from_raw_mode(found.mode()).contains(Mode::SGID);
    // A plug-in that finds the key looks for the crumb.
    let crumb = leave(&folder.join(CRUMB_FILE), &crumb.to_text(), &found, is_shared);
    leave(&folder.join(KEY_FILE), key.to_string().as_bytes(), &found, is_shared)?;
    if is_shared { keep_private(folder).and(crumb) } else { crumb }
}

/// `found` is the folder's.
fn leave(path: &Path, text: &[u8], found: &Metadata, is_shared: bool) -> io::Result<()> {
    // Whoever may write in the folder may read the file.
    let mode = 0o600 | (found.mode() & 0o022) << 1;
    let owner = if effective_user() == 0 { found.uid() } else { effective_user() };
    // Another user may have put anything at that path, such as a pipe.
    let is_ours = fs::symlink_metadata(path).is_ok_and(|file| {
        let has_group = !is_shared || file.gid() == found.gid();
        file.is_file() && [owner, effective_user()].contains(&file.uid()) && file.mode() & 0o777 == mode && has_group
    });
    if !is_ours || !fs::read(path).is_ok_and(|old| old == text) {
        let unfinished = path.with_extension("key-draft");
        let _ = fs::remove_file(&unfinished);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&unfinished)?;
        file.write_all(text)?;
        // The list that it has inherited would shut out the group. It has none before the first `keep_private`.
        let _ = rustix::fs::fremovexattr(&file, "system.posix_acl_access");
        file.set_permissions(Permissions::from_mode(mode))?;
        // A root agent that may not give files away still leaves the file for the group.
        let _ = std::os::unix::fs::fchown(&file, Some(owner), None);
        fs::rename(unfinished, path)?;
    }
    Ok(())
}

/// Gives new files an access list that opens them to their owner and this agent, and not to the folder's group.
/// An application's `chmod 0660` then sets only the list's mask.
fn keep_private(folder: &Path) -> io::Result<()> {
    // The kernel's format is a version, then a tag, permissions and an ID for each entry: see `posix_acl_xattr.h`.
    const VERSION: u32 = 2;
    const NO_ID: u32 = u32::MAX;
    let [owner, user, group, mask, others]: [u16; 5] = [0x01, 0x02, 0x04, 0x10, 0x20];
    let entries: [(u16, u16, u32); 5] =
        [(owner, 6, NO_ID), (user, 6, effective_user()), (group, 0, NO_ID), (mask, 6, NO_ID), (others, 0, NO_ID)];
    let mut list = VERSION.to_le_bytes().to_vec();
    for (tag, permissions, id) in entries {
        list.extend([&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    Ok(rustix::fs::setxattr(folder, "system.posix_acl_default", &list, XattrFlags::empty())?)
}

fn effective_user() -> u32 {
    rustix::process::geteuid().as_raw()
}
