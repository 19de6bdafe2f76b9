"""The file through which this process's records reach the agent, even if either of the two is killed.

`crates/agent/src/shell/spool.rs` specifies it.
"""

import contextlib
import ctypes
import os
import socket
import stat
import threading
from pathlib import Path

_MAGIC = b"BTSPOOL1"
_DROPPED_AT = 8
_READ_OFFSET_AT = 16
_SOURCES_AT = 128
_LINES_AT = 1 << 20
_MAX_UNREAD_BYTES = 32 << 20
# Bounds what a host's spools hold while no agent runs, since each process that exits leaves one behind.
_MAX_FOLDER_BYTES = 256 << 20

# `os.write` gives up the GIL, and the request would then wait 5 ms for each busy thread. PyDLL keeps it.
_write = ctypes.PyDLL(None).write
_write.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t
_write.restype = ctypes.c_ssize_t


class _File:
    """One spool file, and the socket that listens beside it until this process dies."""

    def __init__(self, folder: Path) -> None:
        self.path = folder / f"{os.urandom(8).hex()}.spool"
        self._sources: dict[str, int] = {}
        self._sources_end = _SOURCES_AT
        self._end = self._read_offset = _LINES_AT
        self._dropped = 0
        unfinished, lifeline = self.path.with_suffix(".draft"), self.path.with_suffix(".sock")
        with contextlib.ExitStack() as held, contextlib.ExitStack() as on_error:
            on_error.callback(lifeline.unlink, missing_ok=True)
            on_error.callback(unfinished.unlink, missing_ok=True)
            self._fd = os.open(unfinished, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
            held.callback(os.close, self._fd)
            os.ftruncate(self._fd, _LINES_AT)
            os.write(self._fd, _MAGIC)
            os.lseek(self._fd, _LINES_AT, os.SEEK_SET)
            _listen(held.enter_context(socket.socket(socket.AF_UNIX)), lifeline)
            _share_with_agent(folder, unfinished, lifeline)
            # The agent never sees a spool that is half made, or that has no listener yet.
            unfinished.rename(self.path)
            on_error.pop_all()
            self.close = held.pop_all().close

    def append(self, source: str, span: str) -> None:
        number = self._sources.get(source)
        if number is None and (number := self._add_source(source)) is None:
            return self.count_drop()
        line = f"{number} {span}\n".encode()
        if (
            self._end + len(line) - self._read_offset > _MAX_UNREAD_BYTES
            and self.unread() + len(line) > _MAX_UNREAD_BYTES
        ):
            return self.count_drop()
        written = _write(self._fd, line, len(line))
        self._end += max(written, 0)
        if written != len(line):
            self.count_drop()

    def _add_source(self, source: str) -> int | None:
        line = f"{source}\n".encode()
        with contextlib.suppress(OSError):
            if self._sources_end + len(line) < _LINES_AT and os.pwrite(self._fd, line, self._sources_end) == len(line):
                self._sources_end += len(line)
                return self._sources.setdefault(source, len(self._sources))
        return None

    def count_drop(self) -> None:
        self._dropped += 1
        # The page has been written before, so this works on a full file system too.
        with contextlib.suppress(OSError):
            os.pwrite(self._fd, self._dropped.to_bytes(8, "little"), _DROPPED_AT)

    def unread(self) -> int:
        self._read_offset = max(int.from_bytes(os.pread(self._fd, 8, _READ_OFFSET_AT), "little"), _LINES_AT)
        return self._end - self._read_offset

    def is_sound(self) -> bool:
        found = os.fstat(self._fd)
        return found.st_nlink > 0 and found.st_size >= _LINES_AT and os.pread(self._fd, 8, 0) == _MAGIC

    def may_have_lost(self) -> bool:
        return self._dropped > 0 or self.unread() != 0


class Spool:
    """An outlet that has each line in shared memory by the time `write` returns."""

    #: How long a line may wait in this process.
    delay_ms = 0

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # Re-entrant, because the garbage collector can end a span at any allocation.
        self._lock = threading.RLock()
        self._file = self._make_file()

    def write(self, source: str, span: str) -> None:
        with self._lock:
            self._file.append(source, span)

    def maintain(self) -> None:
        """Replaces a file that was removed or ruined, and reports what was unread in it as lost."""
        if self._file.is_sound():
            return
        self.folder.mkdir(0o700, parents=True, exist_ok=True)
        new = self._make_file()
        with self._lock:
            old, self._file = self._file, new
            if old.may_have_lost():
                new.count_drop()
        old.close()

    def disown(self) -> None:
        """Closes a forked child's copies of the descriptors, which would make its parent seem to live on."""
        self._file.close()

    def _make_file(self) -> _File:
        has_removed = _make_room(self.folder)
        file = _File(self.folder)
        if has_removed:
            file.count_drop()
        return file


def _listen(listener: socket.socket, path: Path) -> None:
    # A socket's address has only 108 bytes.
    folder = os.open(path.parent, os.O_PATH)
    try:
        listener.bind(f"/proc/self/fd/{folder}/{path.name}")
    finally:
        os.close(folder)
    listener.listen()


def _share_with_agent(folder: Path, *files: Path) -> None:
    """The agent owns the folder. A set-group-ID folder is how an operator lets in other users' applications."""
    found = folder.stat()
    for file in files:
        file.chmod(0o660 if found.st_mode & stat.S_ISGID else 0o600)
        if os.geteuid() == 0 and found.st_uid != 0 and not found.st_mode & stat.S_ISGID:
            os.chown(file, found.st_uid, -1)


def _make_room(folder: Path) -> bool:
    """Removes the spools that were written longest ago, beyond the folder's bound. Returns whether there were any."""
    spools = []
    for path in folder.glob("*.spool"):
        with contextlib.suppress(OSError):
            found = path.lstat()
            spools.append((found.st_mtime, found.st_blocks * 512, path))
    total, has_removed = 0, False
    for _, size, path in sorted(spools, reverse=True):
        total += size
        if total > _MAX_FOLDER_BYTES:
            with contextlib.suppress(OSError):
                path.unlink()
                has_removed = True
                path.with_suffix(".sock").unlink()
    return has_removed
