//! A mapped ring file, and the guard that keeps a truncated one from killing the process.
//!
//! Touching a page past the end of a file raises SIGBUS. The guard answers by putting private zero pages in place of
//! the whole ring, so the access succeeds and the ring is then seen to have lost its magic number.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::{io, ptr};

use backtrail_model::Class;
use libc::{c_int, c_void};
use memmap2::{Advice, MmapOptions, MmapRaw};

use crate::drops::Slot;
use crate::layout::{ALL_CHUNKS, CHUNKS_OFFSET, DROPS_CHUNK, Geometry, Header, LANES, MAGIC, Table, VISITS_CHUNK};
use crate::open_visits::Words;

pub struct Mapping {
    id: u64,
    map: MmapRaw,
    geometry: Geometry,
    guard: usize,
    /// The chunks that are known to have memory behind them.
    allocated: AtomicU64,
    /// The ring takes its memory as it fills.
    pub is_sparse: bool,
}

impl Mapping {
    /// Sizes a new file and maps it. Every page is allocated and mapped now, so that no append faults.
    pub fn create(file: &File, geometry: Geometry) -> io::Result<Self> {
        // SAFETY: the call only takes an open descriptor and two numbers.
        match unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, geometry.file_len() as libc::off_t) } {
            0 => Self::guarded(MmapOptions::new().len(geometry.file_len()).populate().map_raw(file)?, geometry),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// As [`Mapping::create`], but most chunks are allocated by their first append, which then makes a system call.
    pub fn create_sparse(file: &File, geometry: Geometry) -> io::Result<Self> {
        file.set_len(geometry.file_len() as u64)?;
        let mut mapping = Self::open(file)?;
        (mapping.allocated, mapping.is_sparse) = (AtomicU64::new(0), true);
        // With the errors' lane and one chunk for records, the ring works on a file system that has filled up.
        let [errors, records, visits] = [Class::Error as usize, LANES, VISITS_CHUNK].map(|chunk| geometry.place(chunk));
        match [(0, CHUNKS_OFFSET), errors, records, visits].into_iter().try_for_each(|range| mapping.allocate(range)) {
            // Linux before 5.14 cannot allocate through a mapping.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => Self::create(file, geometry),
            result => result.map(|()| mapping),
        }
    }

    /// A ring in this process's own memory.
    pub fn create_private(geometry: Geometry) -> io::Result<Self> {
        let mut mapping = Self::guarded(MmapOptions::new().len(geometry.file_len()).map_anon()?.into(), geometry)?;
        mapping.is_sparse = true;
        Ok(mapping)
    }

    /// On a full file system this is an error, where a write would raise SIGBUS. It needs no descriptor.
    pub fn allocate(&self, (start, len): (usize, usize)) -> io::Result<()> {
        if self.is_sparse { self.map.advise_range(Advice::PopulateWrite, start, len) } else { Ok(()) }
    }

    pub fn is_allocated(&self, chunk: usize) -> bool {
        self.allocated.load(Ordering::Relaxed) & 1 << chunk != 0
    }

    /// Whether the chunk has memory. It is given some only if it is large enough for `len` bytes.
    fn provide(&self, chunk: usize, len: u64) -> bool {
        let range = self.geometry.place(chunk);
        if !self.is_allocated(chunk) && len <= range.1 as u64 && self.allocate(range).is_ok() {
            self.allocated.fetch_or(1 << chunk, Ordering::Relaxed);
        }
        self.is_allocated(chunk)
    }

    pub fn open(file: &File) -> io::Result<Self> {
        let geometry = Geometry::of_file(file.metadata()?.len()).ok_or(io::ErrorKind::InvalidData)?;
        Self::guarded(MmapOptions::new().len(geometry.file_len()).map_raw(file)?, geometry)
    }

    fn guarded(map: MmapRaw, geometry: Geometry) -> io::Result<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        PREVIOUS_HANDLER.get_or_init(install_handler);
        let _lock = REGISTERING.lock().unwrap_or_else(PoisonError::into_inner);
        let guard = GUARDED.iter().position(|range| range.start.load(Ordering::Relaxed) == 0);
        let guard = guard.ok_or_else(|| io::Error::other("too many rings in one process"))?;
        GUARDED[guard].len.store(map.len(), Ordering::SeqCst);
        GUARDED[guard].start.store(map.as_ptr() as usize, Ordering::SeqCst);
        Ok(Self {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            map,
            geometry,
            guard,
            allocated: AtomicU64::new(ALL_CHUNKS),
            is_sparse: false,
        })
    }

    /// Never zero, and unlike an address never used again in this process.
    #[inline]
    pub fn id(&self) -> u64 {
        self.id
    }

    #[inline]
    pub fn header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned, longer than a header, and lives as long as `self`. A header is all
        // atomics, so any bytes are valid and another process may change them at any time.
        unsafe { &*self.map.as_ptr().cast() }
    }

    pub fn is_intact(&self) -> bool {
        self.header().magic.load(Ordering::Acquire) == MAGIC
    }

    /// Whether the file is a ring of another version of the format.
    pub fn is_other_version(&self) -> bool {
        let magic = self.header().magic.load(Ordering::Acquire);
        magic != MAGIC && magic << 8 == MAGIC << 8
    }

    pub fn ring_bytes(&self) -> usize {
        self.map.len() - CHUNKS_OFFSET
    }

    #[inline]
    pub fn capacity(&self, chunk: usize) -> usize {
        self.geometry.place(chunk).1
    }

    pub fn chunk_start(&self, chunk: usize) -> *mut u8 {
        self.map.as_mut_ptr().wrapping_add(self.geometry.place(chunk).0)
    }

    #[inline(always)]
    pub fn visit_slots(&self) -> &[Words] {
        let (start, capacity) = self.geometry.place(VISITS_CHUNK);
        // SAFETY: the chunk is aligned, lies in the mapping, and like the header is seen as atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(start).cast(), capacity / size_of::<Words>()) }
    }

    /// Whether the set of dropped traces has memory. A sparse ring gives it some at the first call.
    pub fn provide_drop_slots(&self) -> bool {
        self.provide(DROPS_CHUNK, 0)
    }

    pub fn drop_slots(&self) -> &[Slot] {
        let (start, capacity) = self.geometry.place(DROPS_CHUNK);
        // SAFETY: as in `visit_slots`.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().add(start).cast(), capacity / size_of::<Slot>()) }
    }

    /// Appends `parts` as one to the first of `chunks` that is free and has room. Returns it, and its new position.
    #[inline]
    pub fn append(&self, chunks: impl Iterator<Item = usize>, parts: &[&[u8]]) -> Option<(usize, u64)> {
        let (header, len) = (self.header(), parts.iter().map(|part| part.len() as u64).sum());
        let (chunk, mut position) = chunks
            .filter(|&chunk| chunk != VISITS_CHUNK && chunk != DROPS_CHUNK && self.provide(chunk, len))
            .find_map(|chunk| {
                let capacity = self.capacity(chunk) as u64;
                Some((chunk, header.cursors[chunk].claim(len, capacity, &header.active, 1 << chunk)?))
            })?;
        let (start, capacity) = self.geometry.place(chunk);
        for part in parts {
            let at = position as usize & (capacity - 1);
            let (first, wrapped) = part.split_at(part.len().min(capacity - at));
            self.copy_in(start + at, first);
            self.copy_in(start, wrapped);
            position += part.len() as u64;
        }
        header.cursors[chunk].publish(position);
        Some((chunk, position))
    }

    /// Appends `len` committed bytes of the chunk, at most its capacity, to `out`.
    pub fn read(&self, chunk: usize, position: u64, len: usize, out: &mut Vec<u8>) {
        let (start, capacity) = self.geometry.place(chunk);
        let at = position as usize & (capacity - 1);
        let first = len.min(capacity - at);
        for (offset, len) in [(start + at, first), (start, (len - first).min(at))] {
            self.copy_out(offset, len, out);
            // Storing a byte back takes its cache line away from the writer's core. A line that stayed there as
            // shared would not be fetched by the writer's prefetch, and its next store would wait for this core.
            for (place, &byte) in out[out.len() - len..].iter().enumerate().step_by(64) {
                // SAFETY: `copy_out` checked the range, and committed bytes are the reader's until it frees them.
                unsafe { self.map.as_mut_ptr().add(offset + place).write_volatile(byte) };
            }
        }
    }

    /// Publishes the table's `content`, of which the bytes before `from` are there already.
    pub fn write_table(&self, table: Table, content: &[u8], from: usize) {
        let (start, capacity) = self.geometry.table(table);
        self.copy_in(start + from, &content[..content.len().min(capacity)][from..]);
        self.header().table_lens[table as usize].store(content.len() as u64, Ordering::Release);
    }

    /// The table's bytes from `from` on.
    pub fn read_table(&self, table: Table, from: usize) -> Vec<u8> {
        let ((start, capacity), mut out) = (self.geometry.table(table), Vec::new());
        let len = self.header().table_lens[table as usize].load(Ordering::Acquire).min(capacity as u64) as usize;
        if from < len {
            self.copy_out(start + from, len - from, &mut out);
        }
        out
    }

    #[inline(always)]
    fn copy_in(&self, offset: usize, bytes: &[u8]) {
        debug_assert!(offset + bytes.len() <= self.map.len());
        // SAFETY: each caller keeps the range inside one chunk or table, to which no reference exists.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.map.as_mut_ptr().add(offset), bytes.len()) }
    }

    fn copy_out(&self, offset: usize, len: usize, out: &mut Vec<u8>) {
        assert!(offset + len <= self.map.len());
        out.reserve(len);
        // SAFETY: both ranges were checked just above. A client that breaks the protocol can change the bytes
        // meanwhile, which is why they are checked only after this copy.
        unsafe {
            ptr::copy_nonoverlapping(self.map.as_ptr().add(offset), out.as_mut_ptr().add(out.len()), len);
            out.set_len(out.len() + len);
        }
    }

    /// Lets go of the file while keeping the addresses valid for threads that are still appending.
    pub fn blank(&self) {
        // SAFETY: the range is this mapping.
        unsafe { blank(self.map.as_ptr() as usize, self.map.len()) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        GUARDED[self.guard].start.store(0, Ordering::SeqCst);
    }
}

/// Asks for `LINES` cache lines from `start` on, for writing.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch<const LINES: usize>(start: *const u8) {
    // SAFETY: a prefetch changes no memory or register, and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            ".set .Loffset, 0; .rept {lines}; prefetchw [{start} + .Loffset]; .set .Loffset, .Loffset + 64; .endr",
            start = in(reg) start,
            lines = const LINES,
            options(nostack, preserves_flags, readonly),
        );
    }
}

/// Makes this descriptor the ring's only reader, until it is closed. False if there is another.
pub fn lock_for_reading(file: &File) -> bool {
    let whole =
        libc::flock { l_type: libc::F_WRLCK as _, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the descriptor is open, and `whole` outlives the call.
    unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &whole) == 0 }
}

struct Range {
    /// Zero in a free slot.
    start: AtomicUsize,
    len: AtomicUsize,
}

/// As many as Linux lets a process map by default. Slots that were never used take no memory.
static GUARDED: [Range; 1 << 16] = [const { Range { start: AtomicUsize::new(0), len: AtomicUsize::new(0) } }; _];
static REGISTERING: Mutex<()> = Mutex::new(());
static PREVIOUS_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

/// # Safety
/// The range must be a ring's mapping.
unsafe fn blank(start: usize, len: usize) -> bool {
    let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: a ring's content may change at any time, so nothing relies on it.
    unsafe { libc::mmap(start as _, len, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) != libc::MAP_FAILED }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and `on_sigbus` has the signature that SA_SIGINFO asks for.
    unsafe {
        let (mut action, mut previous): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        action.sa_sigaction = on_sigbus as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut previous);
        previous
    }
}

extern "C" fn on_sigbus(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`.
    let (code, address) = unsafe { ((*info).si_code, (*info).si_addr() as usize) };
    // A later handler, such as Python's `faulthandler`, puts this one back and raises the signal with no address. Once
    // both have returned, the access faults again, with its address.
    static WAS_RAISED: AtomicBool = AtomicBool::new(false);
    if code == libc::SI_TKILL && !WAS_RAISED.swap(true, Ordering::Relaxed) {
        return;
    }
    for range in &GUARDED {
        let (start, len) = (range.start.load(Ordering::SeqCst), range.len.load(Ordering::SeqCst));
        let holds = start != 0 && address.wrapping_sub(start) < len && range.start.load(Ordering::SeqCst) == start;
        // SAFETY: the faulting thread is using this ring, so it stays mapped.
        if holds && unsafe { blank(start, len) } {
            return;
        }
    }
    // The fault is not a ring's, so it goes where it would have gone without the guard.
    // SAFETY: a previous handler has the signature that its flags state.
    unsafe {
        match PREVIOUS_HANDLER.get().filter(|previous| ![libc::SIG_DFL, libc::SIG_IGN].contains(&previous.sa_sigaction))
        {
            Some(previous) if previous.sa_flags & libc::SA_SIGINFO != 0 => {
                type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);
                std::mem::transmute::<usize, Handler>(previous.sa_sigaction)(signal, info, context);
            }
            Some(previous) => std::mem::transmute::<usize, extern "C" fn(c_int)>(previous.sa_sigaction)(signal),
            None => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}
