//! Sending batches to an OTLP/HTTP backend.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use backtrail_model::proto::{Fields, Value};
use bytes::Bytes;
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use reqwest::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER};
use reqwest::{Certificate, Client, StatusCode, Url};

use crate::traces::PROTOBUF;

const REQUEST_LIMIT: Duration = Duration::from_secs(30);
/// The client shares this time out among a name's addresses. Without it, a silent one would take the whole request's.
const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const SHORTEST_HANG: Duration = Duration::from_secs(1);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(300);
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// The statuses that say that something in the request is at fault. Any other may be about the backend, its address or
/// the token. OTLP forbids retrying any status but 429, 502, 503 and 504. We retry all, since a wrong token or path
/// would otherwise throw the backlog away.
const BLAMING_THE_DATA: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE, StatusCode::UNPROCESSABLE_ENTITY];

/// Where stored traces are forwarded to.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "forwarding")]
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

/// The backend took a request, but for this many spans.
pub(super) struct Taken {
    pub rejected_spans: u64,
    pub why: String,
}

pub(super) struct Failure {
    pub why: String,
    pub blames_data: bool,
    pub retry_after: Duration,
    /// The backend took long to fail, and gave neither a 4xx nor a time to wait.
    pub is_hang: bool,
}

impl Failure {
    fn of_backend(why: String) -> Self {
        Self { why, blames_data: false, retry_after: Duration::ZERO, is_hang: true }
    }
}

pub(super) struct Backend {
    client: Client,
    url: Url,
}

fn client_builder() -> reqwest::ClientBuilder {
    // A redirect could turn the POST into a GET whose 200 passes for delivery.
    Client::builder().connect_timeout(CONNECT_LIMIT).timeout(REQUEST_LIMIT).redirect(reqwest::redirect::Policy::none())
}

impl Backend {
    pub fn new(config: Config) -> anyhow::Result<Option<Self>> {
        let Some(mut url) = config.forward_to else { return Ok(None) };
        if url.path() == "/" {
            url.set_path("/v1/traces");
        }
        let mut headers = HeaderMap::from_iter(config.forward_header);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(PROTOBUF));
        let mut client = client_builder().default_headers(headers);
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

    pub async fn send(&self, batch: Bytes) -> Result<Taken, Failure> {
        let began_at = Instant::now();
        let is_hang = |failure: &Failure| failure.is_hang && began_at.elapsed() >= SHORTEST_HANG;
        self.post(batch).await.map_err(|failure| Failure { is_hang: is_hang(&failure), ..failure })
    }

    /// Its failure says whether it would be a hang if it took long.
    async fn post(&self, batch: Bytes) -> Result<Taken, Failure> {
        let sent = self.client.post(self.url.clone()).body(batch).send().await;
        let mut response =
            sent.map_err(|error| Failure::of_backend(format!("{:#}", anyhow::Error::new(error.without_url()))))?;
        let mut answer = Vec::new();
        while answer.len() < MAX_ANSWER_BYTES
            && let Ok(Some(piece)) = response.chunk().await
        {
            answer.extend_from_slice(&piece);
        }
        let status = response.status();
        let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
        if status.is_success() {
            // A product's web port, or a sign-in gateway, answers any path with 200 and its page.
            let is_html = header(CONTENT_TYPE).is_some_and(|kind| kind.to_ascii_lowercase().contains("html"));
            return match !answer.is_empty() && (is_html || answer.starts_with(b"<")) {
                true => Err(Failure::of_backend("the backend answered with a web page: check --forward-to".into())),
                false => Ok(partial_success(&answer)),
            };
        }
        let text: String = String::from_utf8_lossy(&answer).chars().filter(|c| !c.is_control()).take(200).collect();
        Err(Failure {
            why: format!("the backend answered {status}: {text}"),
            blames_data: BLAMING_THE_DATA.contains(&status),
            retry_after: header(RETRY_AFTER).and_then(retry_after).unwrap_or_default().min(LONGEST_RETRY_AFTER),
            is_hang: !status.is_client_error() && header(RETRY_AFTER).is_none(),
        })
    }
}

/// `Retry-After` is a number of seconds or a date.
fn retry_after(text: &str) -> Option<Duration> {
    let until_date =
        || DateTimeParser::new().parse_timestamp(text).ok()?.duration_since(Timestamp::now()).try_into().ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

/// Reads an `ExportTraceServiceResponse`.
fn partial_success(answer: &[u8]) -> Taken {
    let (mut rejected_spans, mut why) = (0, String::new());
    if let Some((1, Value::Bytes(partial))) = Fields::new(answer).next() {
        Fields::new(partial).for_each(|field| match field {
            (1, Value::Varint(count)) => rejected_spans = count,
            (2, Value::Bytes(text)) => why = String::from_utf8_lossy(text).chars().take(200).collect(),
            _ => {}
        });
    }
    Taken { rejected_spans, why }
}

#[test]
fn retry_after_is_seconds_or_a_date() {
    assert_eq!(retry_after("7"), Some(Duration::from_secs(7)));
    assert!(retry_after("Fri, 01 Jan 2100 00:00:00 GMT").unwrap() > LONGEST_RETRY_AFTER);
    assert_eq!([retry_after("Thu, 01 Jan 2015 00:00:00 GMT"), retry_after("soon")], [None; 2]);
}

#[tokio::test]
async fn a_backend_is_reached_though_the_first_address_of_its_name_is_silent() {
    use tokio::net::{TcpListener, TcpSocket, TcpStream};
    // A listener whose queue is full drops every SYN, as a machine that is off does.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (off, live) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let _filler = TcpStream::connect(off.local_addr().unwrap()).await.unwrap();
    let mut addresses = [live.local_addr().unwrap(); 5];
    addresses[0] = off.local_addr().unwrap();
    tokio::spawn(axum::serve(live, axum::Router::new().fallback("")).into_future());
    let client = client_builder().no_proxy().resolve_to_addrs("backend.test", &addresses).build().unwrap();
    assert_eq!(client.get("http://backend.test").send().await.unwrap().status(), 200);
}
