//! A client that appends any bytes, and writes anywhere in its ring's file. The agent must get only whole records.
#![no_main]

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use backtrail_model::proto::SpanHead;
use backtrail_model::record::{Body, records};
use backtrail_model::{Epoch, Source};
use backtrail_ring::{Lane, MIN_RING_BYTES, RINGS_FOLDER, Rings, Writer};

/// The bytes to append, the damage and its offset, and whether the agent then restarts.
type Step<'a> = (&'a [u8], &'a [u8], u16, bool);

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (writer, lane) = (Writer::create(folder.path(), MIN_RING_BYTES, &Source::default()).unwrap(), Lane::default());
    let path = fs::read_dir(folder.path().join(RINGS_FOLDER)).unwrap().next().unwrap().unwrap().path();
    let file = File::options().write(true).open(path).unwrap();
    let open = || Rings::open(folder.path(), "host", Epoch(1), u64::MAX).unwrap();
    let mut rings = open();
    for (appended, damage, offset, restart) in steps {
        writer.append(&lane, appended, 1);
        file.write_at(damage, offset.into()).unwrap();
        rings.drain(Instant::now(), 1, |batch| {
            for (record, bytes) in records(batch.records).map(Result::unwrap) {
                assert!((record.header.source as usize) < batch.sources.len());
                let mut again = Vec::new();
                record.append_to(&mut again);
                assert!(again == bytes || matches!(record.body, Body::End { .. }));
                record.crumbs().count();
                if let Body::Span(span) = record.body {
                    SpanHead::scan(span);
                } else if let Body::Templated { template, values } = record.body {
                    let _ = backtrail_span::inline::decode(batch.templates, template, values, &mut Vec::new());
                }
            }
        });
        if restart {
            drop(rings);
            rings = open();
        } else {
            rings.commit();
        }
    }
});
