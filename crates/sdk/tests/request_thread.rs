//! What the request thread never does: allocate once warm, or make a system call.
#![allow(unsafe_code)]

mod common;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use backtrail_sdk::{Class, Inbound, Peer, Reason, Recorder, Route};
use common::Host;

struct Counting;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

// SAFETY: it only adds a count to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's contract is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract is the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn request(recorder: &Recorder) {
    static TRACESTATE: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| ["rojo=1,", common::TRAIL].concat());
    let mut visit = recorder.visit("op", Inbound::new(common::TRACEPARENT, &*TRACESTATE).consumer());
    visit.in_scope(|| {
        let mut child = backtrail_sdk::span("child");
        child.attribute("text", "value").attribute("text", 1).event("event", &[("k", 0.5.into())]);
        child.attribute("long", &[0; 7000][..]).attribute("after", 1);
        let call = child.call(Peer { dialled: "10.0.0.7:80", service: "tariffs" });
        std::hint::black_box((call.traceparent(), call.tracestate()));
        call.replied("1CCCCCCCCCCCC.10.0.0.7:80", Route::Dialled("10.0.0.7:80"));
    });
    visit.fail("failed").trigger(Class::Slow, Reason::default());
    std::hint::black_box(visit.reply_trail("10.0.0.8:80"));
}

/// From here on, any system call by this thread other than reading the clock or exiting kills the test.
fn forbid_system_calls() {
    let step = |code: u32, jt, k| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 2, libc::SYS_exit as u32),
        // Only a machine with no usable counter makes this one.
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_clock_gettime as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_KILL_PROCESS),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the program outlives the calls.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program), 0);
    }
}

#[test]
fn a_warm_thread_makes_no_system_call_and_no_allocation_even_with_the_ring_full() {
    static RESULT: AtomicU64 = AtomicU64::new(u64::MAX);
    let mut host = Host::new("host-0");
    let recorder = host.recorder.clone();
    let worker = thread::spawn(move || {
        request(&recorder);
        let warm = ALLOCATIONS.get();
        forbid_system_calls();
        (0..20_000).for_each(|_| request(&recorder));
        RESULT.store(ALLOCATIONS.get() - warm, Ordering::Release);
        // SAFETY: nothing borrows from this thread, which is never joined.
        unsafe { libc::syscall(libc::SYS_exit, 0) };
    });
    while RESULT.load(Ordering::Acquire) == u64::MAX && !worker.is_finished() {
        thread::yield_now();
    }
    assert_eq!(RESULT.load(Ordering::Acquire), 0);
    assert!(host.drain().whole_visits() > 100 && host.dropped > 0);
}
