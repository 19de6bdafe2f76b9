//! What an agent keeps for coordinators, which have no disk of their own.
//!
//! Each value is written beside the pool, which is in memory. A task keeps a recent copy where it outlasts a reboot.

use std::path::PathBuf;
use std::time::Duration;

use backtrail_node::certificates::write_private;
use backtrail_node::{blocking, throttled};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::lineage_file::lasting_path;
use super::tier_file::replace;
use crate::Config;

/// The least time between two lasting copies. Memos change all the time, and stays hardly ever.
const MEMO_PERIOD: Duration = Duration::from_secs(10);
const STAYS_PERIOD: Duration = Duration::from_millis(200);

pub struct KeptFiles {
    /// The coordinators' last memo of the store.
    pub memo: KeptFile,
    pub stays: KeptFile,
}

impl KeptFiles {
    pub fn open(config: &Config, name: &str) -> Self {
        let open = |file, prefix, period| {
            KeptFile::open(config.data_dir.join(file), lasting_path(config, prefix, name), period)
        };
        Self { memo: open("store-memo", "memo", MEMO_PERIOD), stays: open("kept-stays", "stays", STAYS_PERIOD) }
    }
}

pub struct KeptFile {
    path: PathBuf,
    last: watch::Sender<Bytes>,
    _copying: AbortOnDropHandle<()>,
}

impl KeptFile {
    fn open(path: PathBuf, lasting: PathBuf, period: Duration) -> Self {
        let saved = std::fs::read(&path).ok().or_else(|| BASE64_STANDARD.decode(std::fs::read(&lasting).ok()?).ok());
        let (last, values) = watch::channel(saved.unwrap_or_default().into());
        Self { path, last, _copying: AbortOnDropHandle::new(tokio::spawn(copy(values, lasting, period))) }
    }

    /// No bytes if there is none.
    pub fn read(&self) -> Bytes {
        self.last.borrow().clone()
    }

    pub fn save(&self, value: Bytes) {
        if let Err(error) = replace(&self.path, &value) {
            throttled!(warn, path = %self.path.display(), %error, "cannot save what the agent keeps for coordinators");
        }
        self.last.send_replace(value);
    }
}

async fn copy(mut values: watch::Receiver<Bytes>, path: PathBuf, period: Duration) {
    let mut has_warned = false;
    while values.changed().await.is_ok() {
        let (text, path) = (BASE64_STANDARD.encode(&*values.borrow_and_update()), path.clone());
        if let Err(error) = blocking(move || write_private(&path, &text)).await
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(
                error = format!("{error:#}"),
                "cannot save what the agent keeps for coordinators in --host-key-dir"
            );
        }
        tokio::time::sleep(period).await;
    }
}

#[tokio::test]
async fn a_memo_outlasts_a_restart_and_a_reboot() {
    let [pool, rebooted, disk] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let lasting = disk.path().join("memo-host");
    let file = KeptFile::open(pool.path().join("memo"), lasting.clone(), MEMO_PERIOD);
    assert_eq!(file.read(), "");
    file.save("memo".into());
    assert_eq!(KeptFile::open(pool.path().join("memo"), lasting.clone(), MEMO_PERIOD).read(), "memo");
    let copied = async {
        while !lasting.exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), copied).await.unwrap();
    assert_eq!(KeptFile::open(rebooted.path().join("memo"), lasting, MEMO_PERIOD).read(), "memo");
}
