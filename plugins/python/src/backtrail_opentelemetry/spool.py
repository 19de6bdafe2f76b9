"""The file through which this process's records reach the agent, even if either of the two is killed.

`crates/agent/src/shell/spool.rs` specifies it.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import socket
import stat
import threading
from pathlib import Path

from .descriptor import Descriptor
from .guard import suppress
from .open_visits import TABLE_BYTES, OpenVisits

_MAGIC = b"BTSPOOL1"
_DROPPED_AT = 8
_READ_OFFSET_AT = 16
_SOURCES_AT = 128
_LINES_AT = 1 << 20
_TABLE_AT = _LINES_AT - TABLE_BYTES
_MAX_UNREAD_BYTES = 32 << 20
#: The room beyond an outlet's bound that only the spans of failed requests may take.
FAILURES_BYTES = 4 << 20
# Bounds what a host's spools hold while no agent runs, since each process that exits leaves one behind.
_MAX_FOLDER_BYTES = 256 << 20

# `os.write` gives up the GIL, and the request would then wait 5 ms for each busy thread. PyDLL keeps it.
_write, _seek = ctypes.PyDLL(None).write, ctypes.PyDLL(None).lseek
_write.argtypes, _write.restype = (ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t), ctypes.c_ssize_t
_seek.argtypes, _seek.restype = (ctypes.c_int, ctypes.c_long, ctypes.c_int), ctypes.c_long

_libc = ctypes.PyDLL(None)
_libc.pwrite.argtypes = (ctypes.c_int, ctypes.c_char_p, ctypes.c_size_t, ctypes.c_long)
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long)
_libc.mmap.restype = ctypes.c_void_p


class _Lock:
    """A `flock` that lasts as long as this process, whichever descriptors it closes.

    A mapping keeps the file open, and no forked child gets it. Python's own `mmap` would keep a descriptor too.
    """

    def __init__(self, fd: int) -> None:
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        self._page = ctypes.c_void_p(_libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)), ctypes.c_size_t(1)
        self._pid = os.getpid()
        _libc.madvise(*self._page, mmap.MADV_DONTFORK)

    def release(self) -> None:
        if self._pid == os.getpid():
            _libc.munmap(*self._page)
            self._pid = 0


class _File:
    """One spool file. Its methods need a descriptor that is still this file's: see `is_held`."""

    def __init__(self, path: Path, sources: dict[str, int]) -> None:
        """Takes the place of any file at `path`. The agent keeps a process's numbers for its `sources`."""
        self.sources = sources
        table = "".join(f"{source}\n" for source in sources).encode()
        self._sources_end = _SOURCES_AT + len(table)
        self._end = self._read_offset = _LINES_AT
        self._dropped_lines = self._dropped_failures = 0
        #: A line has been dropped since the spool was last maintained.
        self.is_dropping = False
        unfinished = path.with_suffix(".draft")
        with contextlib.ExitStack() as on_error:
            on_error.callback(unfinished.unlink, missing_ok=True)
            self._fd = os.open(unfinished, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
            self.descriptor = Descriptor(self._fd)
            on_error.callback(self.descriptor.close)
            self._flock = _Lock(self._fd)
            on_error.callback(self._flock.release)
            os.ftruncate(self._fd, _LINES_AT)
            os.write(self._fd, _MAGIC.ljust(_SOURCES_AT, b"\0") + table)
            # The first page of slots then works on a full file system too.
            self.write_slot(b"\0", 0)
            os.lseek(self._fd, _LINES_AT, os.SEEK_SET)
            _share_with_agent(unfinished)
            # The agent never sees a spool that is half made.
            unfinished.rename(path)
            on_error.pop_all()

    def is_held(self) -> bool:
        """Whether the descriptor is still this file's. Its offset says so, and `fstat` would give up the GIL."""
        return bool(_seek(self._fd, 0, os.SEEK_CUR) == self._end) or self.descriptor.is_ours()

    def reopen(self, path: Path) -> bool:
        """Takes a new descriptor, if the file is still at `path`."""
        with suppress(OSError):
            descriptor = Descriptor(os.open(path, os.O_RDWR | os.O_NOFOLLOW))
            if descriptor.file == self.descriptor.file:
                os.lseek(descriptor.number, self._end, os.SEEK_SET)
                self._fd, self.descriptor = descriptor.number, descriptor
                return True
            descriptor.close()
        return False

    def close(self) -> None:
        self._flock.release()
        self.descriptor.close()

    def append(self, source: str, span: str, is_failure: bool) -> None:
        number = self.sources.get(source)
        if number is None and (number := self._add_source(source)) is None:
            return self.count_drop(is_failure)
        line = f"{number} {span}\n".encode()
        room = _MAX_UNREAD_BYTES + is_failure * FAILURES_BYTES - len(line)
        if (self._end - self._read_offset > room and self._unread() > room) or not self._write_whole(line):
            self.count_drop(is_failure)

    def _write_whole(self, lines: bytes) -> bool:
        written: int = _write(self._fd, lines, len(lines))
        if 0 < written < len(lines):
            # The next line overwrites this part of one, which the agent leaves alone since it has no newline.
            os.lseek(self._fd, self._end, os.SEEK_SET)
        elif written > 0:
            self._end += written
        return written == len(lines)

    def _add_source(self, source: str) -> int | None:
        line = f"{source}\n".encode()
        with suppress(OSError):
            if self._sources_end + len(line) < _TABLE_AT and os.pwrite(self._fd, line, self._sources_end) == len(line):
                self._sources_end += len(line)
                return self.sources.setdefault(source, len(self.sources))
        return None

    def write_slot(self, slot: bytes, offset: int) -> None:
        """A full file system may refuse a visit's slot, but not the zeros that later clear it."""
        _libc.pwrite(self._fd, slot, len(slot), _TABLE_AT + offset)

    def count_drop(self, is_failure: bool = False) -> None:
        self.is_dropping = True
        self._dropped_lines = (self._dropped_lines + 1) % 2**32
        self._dropped_failures = (self._dropped_failures + is_failure) % 2**32
        # The page has been written before, so this works on a full file system too.
        with suppress(OSError):
            os.pwrite(self._fd, (self._dropped_failures << 32 | self._dropped_lines).to_bytes(8, "little"), _DROPPED_AT)

    def _unread(self) -> int:
        self._read_offset = max(int.from_bytes(os.pread(self._fd, 8, _READ_OFFSET_AT), "little"), self._read_offset)
        return self._end - self._read_offset

    def is_sound(self) -> bool:
        found = os.fstat(self._fd)
        return found.st_nlink > 0 and found.st_size >= _LINES_AT and os.pread(self._fd, 8, 0) == _MAGIC

    def hand_over(self, new: "_File") -> None:
        """Counts what may be lost with this file, and moves the lines that were written since it was emptied."""
        if self._dropped_lines or self._unread():
            new.count_drop()
        if not any(os.pread(self._fd, 8, 0)):
            new._write_whole(os.pread(self._fd, self._unread(), self._read_offset).rpartition(b"\0")[2])


class Spool:
    """An outlet that has each line in shared memory by the time `write` returns.

    The agent knows a process by its spool's name, and that it lives by the socket that listens beside the file, or
    by the file's lock. So a file that replaces another has the same name, and the open visits go on in it.
    """

    #: How long a line may wait in this process.
    delay_ms = 0

    def __init__(self, folder: Path, lock: "threading.RLock | None" = None) -> None:
        self.folder = folder
        self._lock = lock or threading.RLock()
        self._visits = OpenVisits(self._write_slot)
        self._open()

    def _open(self) -> None:
        path = self.folder / f"{os.urandom(8).hex()}.spool"
        # The agent never sees a spool that has no listener yet.
        listener = _listen(path.with_suffix(".sock"))
        try:
            self._path, self._listener, self._file = path, listener, _make_file(path, {})
        except OSError:
            listener.close()
            path.with_suffix(".sock").unlink(missing_ok=True)
            raise

    def _held_file(self) -> _File:
        """A process that has lost both its descriptor and its file cannot tell what was read, and takes a new name."""
        if not (self._file.is_held() or self._file.reopen(self._path)):
            self._file.close()
            self._listener.close()
            self._open()
            self._visits.start_over()
        return self._file

    def _write_slot(self, slot: bytes, offset: int) -> None:
        with suppress(OSError):
            self._held_file().write_slot(slot, offset)

    def begin_visit(self, visit: int, trace_id: int) -> None:
        """Call it after writing the visit's first line. If that may have been dropped, the visit is listed at once."""
        with self._lock:
            self._visits.add(visit, trace_id)
            if self._file.is_dropping:
                self._visits.write_unlisted()

    def end_visit(self, visit: int) -> None:
        """Call it before writing the visit's last line, so that no ended visit is ever listed."""
        with self._lock:
            self._visits.remove(visit)

    def write(self, source: str, span: str, is_failure: bool = False, visit: int = 0) -> None:
        """`is_failure` says that the span fires a trigger. Only an outlet that holds lines back needs their `visit`."""
        with self._lock:
            self._held_file().append(source, span, is_failure)

    def count_loss(self) -> None:
        with self._lock, suppress(OSError):
            self._held_file().count_drop()

    def maintain(self) -> None:
        """Replaces what was removed, ruined or closed, and reports what was unread as lost. Lists the open visits."""
        with self._lock:
            old, lifeline = self._held_file(), self._path.with_suffix(".sock")
            old.is_dropping = False
            self._visits.write_unlisted()
        if not (self._listener.is_ours() and lifeline.exists()):
            self.folder.mkdir(0o700, parents=True, exist_ok=True)
            lifeline.unlink(missing_ok=True)
            listener, self._listener = self._listener, _listen(lifeline)
            listener.close()
        if not old.is_sound():
            with self._lock:
                self._file = _make_file(self._path, dict(old.sources))
                self._visits.start_over()
                self._visits.write_unlisted()
                old.hand_over(self._file)
            old.close()

    def disown(self) -> None:
        """Closes a forked child's copies of the descriptors, which would make its parent seem to live on."""
        self._file.descriptor.close()
        self._listener.close()


def _make_file(path: Path, sources: dict[str, int]) -> _File:
    has_removed = _make_room(path.parent)
    file = _File(path, sources)
    if has_removed:
        file.count_drop()
    return file


def _listen(path: Path) -> Descriptor:
    # A socket's address has only 108 bytes.
    folder = os.open(path.parent, os.O_PATH)
    try:
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(f"/proc/self/fd/{folder}/{path.name}")
            listener.listen()
            _share_with_agent(path)
            return Descriptor(listener.detach())
    finally:
        os.close(folder)


def _share_with_agent(file: Path) -> None:
    """The agent owns the folder. A set-group-ID folder is how an operator lets in other users' applications."""
    found = file.parent.stat()
    file.chmod(0o660 if found.st_mode & stat.S_ISGID else 0o600)
    if os.geteuid() == 0 and found.st_uid != 0 and not found.st_mode & stat.S_ISGID:
        os.chown(file, found.st_uid, -1)


def _make_room(folder: Path) -> bool:
    """Removes the spools that were written longest ago, beyond the folder's bound. Returns whether there were any."""
    spools = []
    for path in folder.glob("*.spool"):
        with suppress(OSError):
            found = path.lstat()
            spools.append((found.st_mtime, found.st_blocks * 512, path))
    total, has_removed = 0, False
    for _, size, path in sorted(spools, reverse=True):
        total += size
        if total > _MAX_FOLDER_BYTES:
            with suppress(OSError):
                path.unlink()
                has_removed = True
                path.with_suffix(".sock").unlink()
    return has_removed
