//! The secrets that HTTP clients show, and their files, which may change while a node runs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use subtle::ConstantTimeEq;

use crate::{blocking, throttled};

const SHORTEST_TOKEN: usize = 16;
/// A token that its file no longer holds is accepted for at most this long.
const REREAD_AFTER: Duration = Duration::from_secs(1);

/// A secret that HTTP clients show, as a bearer token or as the password of basic authentication.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    pub fn generate() -> Self {
        Self(format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            token.len() >= SHORTEST_TOKEN && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "{} must hold one token of at least {SHORTEST_TOKEN} ASCII characters, with no spaces",
            path.display()
        );
        Ok(Self(token.into()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    fn is(&self, shown: &str) -> bool {
        self.0.as_bytes().ct_eq(shown.as_bytes()).into()
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Token(..)")
    }
}

/// The token that a file holds now. While the file is bad, that is the last one that it held.
#[derive(Debug)]
pub struct TokenFile {
    path: Arc<Path>,
    last_read: Mutex<(Token, Instant)>,
}

impl TokenFile {
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { last_read: Mutex::new((Token::read(&path)?, Instant::now())), path: path.into() })
    }

    fn last_read(&self) -> (Token, Instant) {
        self.last_read.lock().expect("no holder panics").clone()
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        self.last_read().0.is(other.last_read().0.reveal())
    }

    /// Any other token than the last has the file read again, so a new one works at once.
    pub async fn holds(&self, shown: &str) -> bool {
        let (last, read_at) = self.last_read();
        if last.is(shown) && read_at.elapsed() < REREAD_AFTER {
            return true;
        }
        let (path, began) = (self.path.clone(), Instant::now());
        let token = blocking(move || Token::read(&path)).await.unwrap_or_else(|error| {
            throttled!(warn, error = format!("{error:#}"), "a token's file is bad, so its earlier token stays");
            last
        });
        let is_shown = token.is(shown);
        *self.last_read.lock().expect("no holder panics") = (token, began);
        is_shown
    }
}
