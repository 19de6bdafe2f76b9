//! Layers for servers and clients that speak `http` types: axum, hyper and tonic.
//!
//! ```
//! use axum::{Router, routing::get};
//! use backtrail_sdk::{Recorder, tower::ServerLayer};
//!
//! # let recorder = Recorder::default();
//! let app: Router = Router::new().route("/quote", get(async || "12.50")).layer(ServerLayer::new(recorder));
//! ```

mod client;
mod connection;
mod exchange;
mod runtime;
mod server;

pub use client::{Client, ClientFuture, ClientLayer};
pub use connection::Watched;
pub use exchange::TracedBody;
pub use server::{Server, ServerFuture, ServerLayer};

use bytes::Bytes;
use http::{HeaderName, HeaderValue};

use crate::text::only;

static TRACEPARENT: HeaderName = HeaderName::from_static("traceparent");
static TRACESTATE: HeaderName = HeaderName::from_static("tracestate");
static REPLY_TRAIL: HeaderName = HeaderName::from_static(crate::REPLY_HEADER);

/// As `HeaderValue::from_bytes`, whose check takes a byte at a time. A damaged ring can put any bytes in a crumb.
#[inline(always)]
#[allow(unsafe_code)]
fn header_value(text: &[u8]) -> Option<HeaderValue> {
    #[inline(never)]
    fn printable(text: &[u8]) -> Option<Bytes> {
        only(text, [(b' ', b'~')]).then(|| Bytes::copy_from_slice(text))
    }
    // SAFETY: printable ASCII is valid in a header.
    printable(text).map(|text| unsafe { HeaderValue::from_maybe_shared_unchecked(text) })
}

#[test]
fn only_printable_text_becomes_a_header() {
    for len in 1..70 {
        let mut text = vec![b'~'; len];
        assert_eq!(header_value(&text).unwrap().as_bytes(), text);
        for (place, bad) in (0..len).zip([b'\r', b'\n', 0, 0x7f, 0xff].into_iter().cycle()) {
            text[place] = bad;
            assert_eq!(header_value(&text), None);
            text[place] = b' ';
        }
    }
}
