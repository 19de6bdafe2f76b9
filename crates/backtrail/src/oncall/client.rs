//! Finds a cluster and asks its store nodes in turn.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use backtrail_node::certificates::CA_FILE;
use backtrail_node::{Role, Token};
use reqwest::header::HeaderValue;
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;

use super::text::{JsonEscaper, harmless};
use crate::credentials::read_token;
use crate::up::manifest::{self, Manifest, read_json};
use crate::up::{DEFAULT_DIR, memory};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the API lets a search run.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(8);
const ELECTION_PATIENCE: Duration = Duration::from_secs(30);
const ELECTION_POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct ClientArgs {
    /// The store nodes' HTTP addresses, tried in turn [default: those of a running `backtrail up`]
    #[arg(long, env = "BACKTRAIL_URL", value_delimiter = ',', value_name = "URL,...", value_parser = parse_url)]
    url: Vec<Url>,

    /// The folder of a running `backtrail up`, where there are several; it overrides --url
    #[arg(long, visible_alias = "cluster")]
    dir: Option<PathBuf>,

    /// A folder with a token and ca.pem: oncall/ from `backtrail init`, or reader/, which only reads
    #[arg(long, env = "BACKTRAIL_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,

    /// Print the API's answer as JSON
    #[arg(long, help_heading = None::<&str>)]
    pub json: bool,
}

fn parse_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text.trim()).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("give a URL such as http://127.0.0.1:7431")
}

fn is_loopback(url: &Url) -> bool {
    backtrail_node::guard::names_loopback(url.authority())
}

/// Each store node's failure, a line each. Asking again may help.
#[derive(Debug, thiserror::Error)]
#[error("no store node could answer:{failures}")]
pub struct Unavailable {
    failures: String,
    /// A node answered 503, as it does during an election.
    may_be_electing: bool,
}

/// Repeats a call for a while, as long as the store runs and cannot answer. The call must be safe to repeat.
pub async fn through_elections<T>(call: impl AsyncFn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        let may_pass = |error: &anyhow::Error| error.downcast_ref::<Unavailable>().is_some_and(|it| it.may_be_electing);
        match call().await {
            Err(error) if may_pass(&error) && start.elapsed() < ELECTION_PATIENCE => {}
            answer => return answer,
        }
        tokio::time::sleep(ELECTION_POLL).await;
    }
}

pub struct Client {
    http: reqwest::Client,
    urls: Vec<Url>,
    /// The place of the node that answered last. It is asked first, so that a hung one costs a command only one wait.
    preferred: AtomicUsize,
    token: Option<Token>,
}

impl Client {
    pub fn new(args: &ClientArgs) -> anyhow::Result<Self> {
        let urls = match &args.dir {
            Some(dir) => stores_of(dir)?,
            None if args.url.is_empty() => find_local()?,
            None => args.url.clone(),
        };
        let mut http = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        match args.credentials.as_ref().map(|dir| dir.join(CA_FILE)).filter(|file| file.exists()) {
            Some(ca) => http = http.use_preconfigured_tls(backtrail_node::api_client_config(&ca, Role::Store)?),
            None if urls.iter().any(|url| url.scheme() == "https") => {
                bail!("an https URL needs --credentials, with a {CA_FILE}")
            }
            None => {}
        }
        let token = args.credentials.as_deref().map(read_token).transpose()?;
        let is_exposed = |url: &&Url| url.scheme() == "http" && !is_loopback(url);
        if let Some(url) = urls.iter().find(is_exposed).filter(|_| token.is_some()) {
            bail!("{url} would get the token unencrypted: use https");
        }
        let http = http.connect_timeout(CONNECT_TIMEOUT).read_timeout(SILENCE_TIMEOUT).build()?;
        Ok(Self { http, urls, preferred: AtomicUsize::new(0), token })
    }

    /// Gives a success or a 404.
    pub async fn get(&self, path: &str, query: &[(&str, String)]) -> anyhow::Result<Response> {
        self.call(Method::GET, path, query).await
    }

    pub async fn post(&self, path: &str, body: &serde_json::Value) -> anyhow::Result<Response> {
        Ok(self.send(path, |url| self.http.post(url).json(body)).await?.error_for_status()?)
    }

    pub async fn put(&self, path: &str, body: &serde_json::Value) -> anyhow::Result<Response> {
        Ok(self.send(path, |url| self.http.put(url).json(body)).await?.error_for_status()?)
    }

    /// A request without a body. It gives a success or a 404.
    pub async fn call(&self, method: Method, path: &str, query: &[(&str, String)]) -> anyhow::Result<Response> {
        self.send(path, |url| self.http.request(method.clone(), url).query(query)).await
    }

    pub async fn read<T: DeserializeOwned>(&self, path: &str, query: &[(&str, String)]) -> anyhow::Result<T> {
        decode(self.get(path, query).await?.error_for_status()?).await
    }

    async fn send(&self, path: &str, request: impl Fn(String) -> RequestBuilder) -> anyhow::Result<Response> {
        let (mut failures, mut may_be_electing) = (String::new(), false);
        for (place, url) in
            self.urls.iter().enumerate().cycle().skip(self.preferred.load(Relaxed)).take(self.urls.len())
        {
            let mut request = request(format!("{}/api/v1/{path}", url.as_str().trim_end_matches('/')));
            if let Some(token) = &self.token {
                request = request.bearer_auth(token.reveal());
            }
            if let Some(user) = std::env::var("USER").ok().and_then(|user| HeaderValue::try_from(user).ok()) {
                request = request.header(backtrail_node::USER_HEADER, user);
            }
            let failure = match request.send().await {
                Ok(answer) if answer.status().is_success() || answer.status() == StatusCode::NOT_FOUND => {
                    self.preferred.store(place, Relaxed);
                    return Ok(answer);
                }
                Ok(answer) if answer.status() == StatusCode::UNAUTHORIZED => match self.token {
                    Some(_) => bail!("{url} does not know the token in --credentials"),
                    None => bail!("{url} needs its token: give --credentials"),
                },
                Ok(answer) if answer.status().is_client_error() => bail!(complaint(answer).await),
                Ok(answer) => {
                    may_be_electing |= answer.status() == StatusCode::SERVICE_UNAVAILABLE;
                    complaint(answer).await
                }
                Err(error) if error.is_connect() && url.scheme() == "https" && is_loopback(url) => {
                    format!("{} (a node on a loopback address serves plain http)", anyhow!(error).root_cause())
                }
                Err(error) => anyhow!(error).root_cause().to_string(),
            };
            failures += &format!("\n  {url}: {failure}");
        }
        bail!(Unavailable { failures, may_be_electing })
    }
}

pub async fn decode<T: DeserializeOwned>(answer: Response) -> anyhow::Result<T> {
    let url = answer.url().clone();
    answer.json().await.with_context(|| format!("cannot read the answer from {url}"))
}

/// Copies an answer to standard output as it arrives, so that a giant trace needs no memory.
pub async fn print_json(mut answer: Response) -> anyhow::Result<()> {
    let (mut out, mut escaper) = (std::io::stdout(), JsonEscaper::default());
    while let Some(chunk) = answer.chunk().await.context("the answer broke off")? {
        out.write_all(&escaper.pass(&chunk))?;
    }
    Ok(writeln!(out)?)
}

async fn complaint(answer: Response) -> String {
    let status = answer.status();
    let body: serde_json::Value = answer.json().await.unwrap_or_default();
    body["error"].as_str().map_or(status.to_string(), harmless)
}

fn stores_of(dir: &Path) -> anyhow::Result<Vec<Url>> {
    let manifest: Manifest = read_json(&dir.join(manifest::FILE))
        .with_context(|| format!("no `backtrail up` is ready in {}", dir.display()))?;
    Ok(manifest.with_role(Role::Store).map(|store| store.http.parse()).collect::<Result<_, _>>()?)
}

/// The cluster of this folder, or else the user's only one, or else a store node on its usual port.
fn find_local() -> anyhow::Result<Vec<Url>> {
    let (running, here) = (memory::running_clusters(), std::env::current_dir()?);
    let nearest = here.ancestors().map(|folder| folder.join(DEFAULT_DIR)).find(|dir| running.contains(dir));
    match (&nearest, &running[..]) {
        (Some(dir), _) | (None, [dir]) => stores_of(dir),
        (None, []) => Ok(vec![format!("http://127.0.0.1:{}", Role::Store.default_http_port()).parse()?]),
        (None, several) => {
            let choices: String = several.iter().map(|dir| format!("\n  --dir {}", dir.display())).collect();
            bail!("several clusters are running here. Choose one:{choices}")
        }
    }
}
