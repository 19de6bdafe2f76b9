//! Each compression that the Collector sends, over both protocols.

use std::io::Read;

use crate::harness::*;

type Compress = fn(&[u8]) -> Vec<u8>;

fn read_all(mut reader: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes).unwrap();
    bytes
}

const COMPRESSIONS: [(&str, Compress); 6] = [
    ("zstd", |bytes| zstd::bulk::compress(bytes, 1).unwrap()),
    ("zstd", |bytes| zstd::encode_all(bytes, 1).unwrap()),
    ("snappy", |bytes| snap::raw::Encoder::new().compress_vec(bytes).unwrap()),
    ("snappy", |bytes| read_all(snap::read::FrameEncoder::new(bytes))),
    ("x-snappy-framed", |bytes| read_all(snap::read::FrameEncoder::new(bytes))),
    ("deflate", |bytes| read_all(flate2::read::ZlibEncoder::new(bytes, flate2::Compression::fast()))),
];

#[tokio::test]
async fn small_and_large_requests_arrive_whole() {
    let intake = Harness::start().await;
    for count in [1, 30_000] {
        let spans: Vec<_> = (1..=count).map(span).collect();
        for (name, compress) in COMPRESSIONS {
            let body = compress(&request(spans.clone()));
            assert_eq!(intake.call_with(name, GRPC_PATH, &body, true).await.0, 0, "{name}");
            assert_eq!(intake.post(&[PROTOBUF, ("content-encoding", name)], body).await.status, 200, "{name}");
            assert!(intake.take_spans().iter().map(|(_, span)| span).eq(spans.iter().chain(&spans)), "{name}");
        }
    }
}

#[tokio::test]
async fn a_request_that_is_cut_short_or_grows_past_the_limit_is_refused_for_good() {
    let (intake, too_large) = (Harness::start().await, vec![0; (64 << 20) + 1]);
    for (name, compress) in COMPRESSIONS {
        let mut cut = compress(&request((1..100).map(span)));
        cut.truncate(cut.len() - 9);
        for (body, status) in [(cut, 400), (compress(&too_large), 413)] {
            assert_eq!(intake.post(&[PROTOBUF, ("content-encoding", name)], body).await.status, status, "{name}");
        }
    }
    assert_eq!(intake.take(), []);
}
