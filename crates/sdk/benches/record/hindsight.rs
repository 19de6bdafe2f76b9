//! Hindsight's client, loaded from its shared library. It has no span format, so it is given bytes that are already
//! encoded, and reads no clock for them.
#![allow(unsafe_code)]

use std::ffi::{CString, c_char, c_void};
use std::hint::black_box;
use std::path::Path;

use libloading::Library;

use crate::workload::{SPAN_BYTES, Workload, spans_of};
use crate::{BURST, Row};

/// Enough for a burst on eight threads. Its default of 250,000 would miss the cache more.
const BUFFERS: usize = 4096;
/// The entries in each batch of its agent's interface.
const BATCH: usize = 100;

#[repr(C)]
struct Config {
    /// Buffers, bytes a buffer, breadcrumbs and triggers.
    sizes: [usize; 4],
    address: *const c_char,
    /// The shares of requests recorded and head-sampled, then the same as limits on trace IDs.
    shares: [f32; 2],
    limits: [u64; 2],
}

#[repr(C)]
struct Batch<T> {
    count: usize,
    entries: [T; BATCH],
}

/// Removes the files that the library makes.
struct SharedFiles(String);

impl Drop for SharedFiles {
    fn drop(&mut self) {
        let files = std::fs::read_dir("/dev/shm").unwrap().flatten();
        for file in files.filter(|file| file.file_name().to_string_lossy().starts_with(&format!("{}__", self.0))) {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
}

pub fn row(path: &Path, workload: &'static Workload) -> Row {
    let files = SharedFiles(format!("backtrail-bench-{}", std::process::id()));
    let service = CString::new(files.0.clone()).unwrap().into_raw();
    let encode = |span| workload.values(span).texts.concat().bytes().cycle().take(SPAN_BYTES).collect::<Vec<_>>();
    let encoded: Vec<_> = (0..512).map(encode).collect();
    // SAFETY: the user names the library, and the types are those in its headers. It is never unloaded.
    unsafe {
        let library = Box::leak(Box::new(Library::new(path).unwrap()));
        macro_rules! function {
            ($name:literal, $($signature:tt)*) => {
                *library.get::<unsafe extern "C" fn $($signature)*>($name.as_bytes()).unwrap()
            };
        }
        let address = c"10.0.0.7:8080";
        let sizes = [BUFFERS, 4096, BUFFERS, BUFFERS];
        let config = Config { sizes, address: address.as_ptr(), shares: [1.0, 0.0], limits: [u64::MAX, 0] };
        function!("hindsight_init_with_config", (*const c_char, Config))(service, config);
        let agent = function!("hindsight_agentapi_init", (*const c_char) -> *mut c_void)(service);
        let give = function!("hindsight_agentapi_put_available_blocking", (*mut c_void, &Batch<i32>));
        let take = function!("hindsight_agentapi_get_complete_nonblocking", (*mut c_void, &mut Batch<[u64; 2]>));
        let take_crumbs =
            function!("hindsight_agentapi_get_breadcrumbs_nonblocking", (*mut c_void, &mut Batch<[u64; 16]>));
        let begin = function!("hindsight_begin", (u64));
        let trail_in = function!("hindsight_deserialize", (*const c_char));
        let write = function!("hindsight_tracepoint", (*const u8, usize));
        let trail_out = function!("hindsight_serialize", () -> *const c_char);
        let end = function!("hindsight_end", ());

        let collect = move || {
            let (_keep, mut visits) = (&files, 0);
            loop {
                let mut full = Batch { count: 0, entries: [[0; 2]; BATCH] };
                take(agent, &mut full);
                take_crumbs(agent, &mut Batch { count: 0, entries: [[0; 16]; BATCH] });
                if full.count == 0 {
                    return visits * 10 / 3;
                }
                give(agent, &Batch { count: full.count, entries: full.entries.map(|[_, buffer]| buffer as i32) });
                visits += full.count;
            }
        };
        Row::new("visit: hindsight", BURST * 10 / 3, collect, move |burst| {
            burst.each(|number| {
                begin(number as u64 + 1);
                trail_in(address.as_ptr());
                spans_of(number).for_each(|span| write(encoded[span % encoded.len()].as_ptr(), SPAN_BYTES));
                black_box(trail_out());
                end();
            });
        })
    }
}
