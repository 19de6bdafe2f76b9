//! Memory that is ready before a storm needs it.
//!
//! The first touch of a page costs up to 3 s a gigabyte on a virtual machine. A node that grows as a storm begins
//! stalls, falls behind, and so needs to grow further. So the allocator has two arenas: a warm one, which it fills first
//! and never gives back, and one for the rest, whose free pages return to the system.

use std::ffi::c_long;
use std::time::Duration;

use anyhow::{Context, ensure};
use backtrail_node::parse;
use libmimalloc_sys as mi;
use memmap2::{Advice, MmapOptions, MmapRaw};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

/// Options that the bindings do not name.
const PURGE_DELAY_MS: mi::mi_option_t = 15;
const ARENA_RESERVE_KIB: mi::mi_option_t = 23;
const USUAL_ARENA_KIB: c_long = 1 << 20;
/// Address space only. The allocator tries its arenas in order only while it has two, so the second is its largest.
const SECOND_ARENA_KIB: c_long = 16 << 20;
/// Free memory beyond the warm arena is returned only this often, so that a storm's waves do not pay for it again.
const RETURN_EVERY: Duration = Duration::from_secs(30);
/// Arenas come in multiples of this.
const ARENA_STEP: u64 = 32 << 20;
/// Other threads cannot map memory while one step is being touched.
const TOUCH_STEP: usize = 2 << 20;

pub const COORDINATOR_BYTES: u64 = 2 << 30;
pub const STORE_BYTES: u64 = 1 << 30;

/// A coordinator's or store node's settings.
#[derive(clap::Args)]
pub struct Warmed<C: clap::Args> {
    #[command(flatten)]
    pub config: C,
    /// Heap to touch at start and keep, so that a storm does not wait for it [default: 2GiB for a coordinator and 1GiB
    /// for a store node, or half of the memory that it may use if that is less]
    #[arg(long, env = "BACKTRAIL_WARM_MEMORY", value_name = "SIZE", value_parser = parse::size)]
    warm_memory: Option<u64>,
}

impl<C: clap::Args> Warmed<C> {
    pub fn bytes(&self, default: u64) -> anyhow::Result<u64> {
        Ok(self.warm_memory.unwrap_or(default.min(memory_limit()? / 2)))
    }
}

/// The machine's memory, or what this process's control group allows if that is less.
fn memory_limit() -> anyhow::Result<u64> {
    let (mut system, own) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let limits = system.process(own).and_then(Process::cgroup_limits);
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// The warm arena has to be the allocator's first, and Rust allocates before `main`. So until [`start`] the allocator
/// may reserve no arena, and maps each page by itself.
#[used]
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn defer_arenas() {
        set_option(ARENA_RESERVE_KIB, 0);
    }
    defer_arenas
};

/// Every command calls it once, as soon as it knows how much warm memory it wants.
pub fn start(warm_bytes: u64) -> anyhow::Result<()> {
    if warm_bytes == 0 {
        set_option(ARENA_RESERVE_KIB, USUAL_ARENA_KIB);
        return Ok(());
    }
    ensure!(warm_bytes <= memory_limit()?, "cannot have that much --warm-memory: it is more than this process may use");
    let bytes = warm_bytes.next_multiple_of(ARENA_STEP) as usize + TOUCH_STEP;
    let arena = add_arena(bytes, true).context("cannot have that much --warm-memory")?;
    set_option(ARENA_RESERVE_KIB, SECOND_ARENA_KIB);
    set_option(PURGE_DELAY_MS, RETURN_EVERY.as_millis() as c_long);
    // On a thread of its own, so that a restart is not delayed.
    std::thread::Builder::new().name("heap".into()).spawn(|| tend(arena))?;
    Ok(())
}

/// Adds the second arena now, with huge pages as the warm one has. A coordinator's waiting traces soon outgrow a small warm
/// arena, and small pages then cost it an eighth more CPU. If the system refuses, the allocator finds memory as usual.
pub fn grow_in_huge_pages() {
    add_arena((SECOND_ARENA_KIB as usize) << 10, false).ok();
}

#[allow(unsafe_code)]
fn set_option(option: mi::mi_option_t, value: c_long) {
    // SAFETY: it stores one integer in the allocator's table of options, before any other thread runs.
    unsafe { mi::mi_option_set(option, value) }
}

#[allow(unsafe_code)]
fn add_arena(bytes: usize, is_kept: bool) -> anyhow::Result<&'static MmapRaw> {
    // The allocator aligns the start, and ignores what is left of a step at the end.
    let arena = &*Box::leak(Box::new(MmapRaw::from(MmapOptions::new().len(bytes).no_reserve_swap().map_anon()?)));
    // A storm's working set is far beyond the TLB, whose misses a virtual machine pays for twice.
    arena.advise(Advice::HugePage).ok();
    let (start, no_id) = (arena.as_mut_ptr().cast(), std::ptr::null_mut());
    // SAFETY: the mapping is zeroed and writable, is never unmapped, and nothing else reads or writes it.
    let is_added = unsafe { mi::mi_manage_os_memory_ex(start, arena.len(), true, is_kept, true, -1, false, no_id) };
    ensure!(is_added, "the allocator refused it");
    Ok(arena)
}

#[allow(unsafe_code)]
fn tend(arena: &MmapRaw) {
    // This advice changes no byte, so the arena can be in use already.
    let touch = |start| arena.advise_range(Advice::PopulateWrite, start, TOUCH_STEP);
    if let Err(error) = (0..arena.len()).step_by(TOUCH_STEP).try_for_each(touch) {
        eprintln!("warning: cannot touch the warm memory, which needs Linux 5.14: {error}");
    }
    // The allocator returns pages only while it is being used, and a node may be idle after a storm.
    loop {
        std::thread::sleep(RETURN_EVERY / 6);
        crate::allocator::empty_depot();
        // SAFETY: any thread may call it at any time, and it frees no block that is in use.
        unsafe { mi::mi_collect(false) }
    }
}
