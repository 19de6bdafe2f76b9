//! Sending batches to an OTLP/HTTP backend.

use std::time::Duration;

use anyhow::{Context, bail};
use backtrail_model::proto::{Fields, Value};
use bytes::Bytes;
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Client, StatusCode, Url};

use crate::traces::PROTOBUF;

const REQUEST_LIMIT: Duration = Duration::from_secs(30);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(300);
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// The statuses after which OTLP allows a request to be sent again.
const RETRYABLE: [StatusCode; 4] = [
    StatusCode::TOO_MANY_REQUESTS,
    StatusCode::BAD_GATEWAY,
    StatusCode::SERVICE_UNAVAILABLE,
    StatusCode::GATEWAY_TIMEOUT,
];
/// A request with one empty `ResourceSpans`.
const NO_SPANS: &[u8] = &[0x0a, 0];

/// Where stored traces are forwarded to.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "api")]
pub struct Config {
    /// Also send each stored trace to this OTLP/HTTP backend, such as http://tempo:4318
    #[arg(long, env = "BACKTRAIL_FORWARD_TO", value_name = "URL", value_parser = parse_url)]
    pub forward_to: Option<Url>,

    /// A header to send with forwarded traces
    #[arg(
        long,
        env = "BACKTRAIL_FORWARD_HEADER",
        hide_env_values = true,
        value_name = "NAME=VALUE",
        value_delimiter = ',',
        value_parser = parse_header,
        requires = "forward_to"
    )]
    pub forward_header: Vec<(HeaderName, HeaderValue)>,
}

fn parse_url(text: &str) -> Result<Url, String> {
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or_else(|| "give an http or https URL, such as http://tempo:4318".into())
}

fn parse_header(text: &str) -> Result<(HeaderName, HeaderValue), String> {
    let parse =
        |(name, value): (&str, &str)| Some((name.trim().parse().ok()?, HeaderValue::from_str(value.trim()).ok()?));
    let (name, mut value) = text.split_once('=').and_then(parse).ok_or("give NAME=VALUE")?;
    value.set_sensitive(true);
    Ok((name, value))
}

pub(super) enum Outcome {
    /// Taken, but for this many spans.
    Accepted { rejected_spans: u64, why: String },
    /// OTLP forbids sending this request again. If `blames_data`, a part of it may still be taken.
    Rejected { why: String, blames_data: bool },
    /// The backend could not be reached, or asks for another try.
    Retry { why: String, after: Duration },
}

pub(super) struct Backend {
    client: Client,
    url: Url,
}

impl Backend {
    pub fn new(config: Config) -> anyhow::Result<Option<Self>> {
        let Some(mut url) = config.forward_to else { return Ok(None) };
        if url.path() == "/" {
            url.set_path("/v1/traces");
        }
        let mut headers = HeaderMap::from_iter(config.forward_header);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(PROTOBUF));
        // A redirect could turn the POST into a GET whose 200 passes for delivery.
        let redirects = reqwest::redirect::Policy::none();
        let mut client = Client::builder().default_headers(headers).timeout(REQUEST_LIMIT).redirect(redirects);
        if url.scheme() == "https" {
            let roots = rustls_native_certs::load_native_certs().certs;
            if roots.is_empty() {
                bail!("--forward-to uses https, and this system has no CA certificates: set SSL_CERT_FILE");
            }
            for root in roots {
                client = client.add_root_certificate(Certificate::from_der(&root)?);
            }
        }
        Ok(Some(Self { client: client.build().context("cannot make the client for --forward-to")?, url }))
    }

    /// Sends no spans, to learn whether the backend takes any request at all.
    pub async fn probe(&self) -> Outcome {
        self.send(Bytes::from_static(NO_SPANS)).await
    }

    pub async fn send(&self, batch: Bytes) -> Outcome {
        let mut response = match self.client.post(self.url.clone()).body(batch).send().await {
            Ok(response) => response,
            Err(error) => {
                return Outcome::Retry {
                    why: format!("{:#}", anyhow::Error::new(error.without_url())),
                    after: Duration::ZERO,
                };
            }
        };
        let mut answer = Vec::new();
        while answer.len() < MAX_ANSWER_BYTES
            && let Ok(Some(piece)) = response.chunk().await
        {
            answer.extend_from_slice(&piece);
        }
        let status = response.status();
        if status.is_success() {
            return partial_success(&answer);
        }
        let text: String = String::from_utf8_lossy(&answer).chars().filter(|c| !c.is_control()).take(200).collect();
        let why = format!("the backend answered {status}: {text}");
        if !RETRYABLE.contains(&status) {
            let blames_data = [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE].contains(&status);
            return Outcome::Rejected { why, blames_data };
        }
        let after = response.headers().get(RETRY_AFTER).and_then(|value| retry_after(value.to_str().ok()?));
        Outcome::Retry { why, after: after.unwrap_or_default().min(LONGEST_RETRY_AFTER) }
    }
}

/// `Retry-After` is a number of seconds or a date.
fn retry_after(text: &str) -> Option<Duration> {
    let until_date =
        || DateTimeParser::new().parse_timestamp(text).ok()?.duration_since(Timestamp::now()).try_into().ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

/// Reads an `ExportTraceServiceResponse`.
fn partial_success(answer: &[u8]) -> Outcome {
    let (mut rejected_spans, mut why) = (0, String::new());
    if let Some((1, Value::Bytes(partial))) = Fields::new(answer).next() {
        Fields::new(partial).for_each(|field| match field {
            (1, Value::Varint(count)) => rejected_spans = count,
            (2, Value::Bytes(text)) => why = String::from_utf8_lossy(text).chars().take(200).collect(),
            _ => {}
        });
    }
    Outcome::Accepted { rejected_spans, why }
}

#[test]
fn retry_after_is_seconds_or_a_date() {
    assert_eq!(retry_after("7"), Some(Duration::from_secs(7)));
    assert!(retry_after("Fri, 01 Jan 2100 00:00:00 GMT").unwrap() > LONGEST_RETRY_AFTER);
    assert_eq!([retry_after("Thu, 01 Jan 2015 00:00:00 GMT"), retry_after("soon")], [None; 2]);
}
