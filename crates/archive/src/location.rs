//! Where a bucket is, and how to reach it.

use std::fmt;
use std::fs::File;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, RetryConfig};

use crate::Bucket;
use crate::bucket::MARKER;
use crate::http::Connector;

const FORMS: &str = "give s3://NAME/PREFIX or file:///PATH";
/// Each names a source of keys. With none, the library would ask the machine's metadata service unbidden.
const SOURCES_OF_KEYS: [Key; 6] = [
    Key::AccessKeyId,
    Key::SecretAccessKey,
    Key::WebIdentityTokenFile,
    Key::ContainerCredentialsRelativeUri,
    Key::ContainerCredentialsFullUri,
    Key::MetadataEndpoint,
];

#[derive(Clone, Debug)]
pub enum Location {
    S3 { name: String, prefix: Path },
    Folder(PathBuf),
    Open(Arc<dyn ObjectStore>),
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(path) = text.strip_prefix("file://") {
            return path.starts_with('/').then(|| Self::Folder(path.into())).ok_or(FORMS.into());
        }
        let rest = text.strip_prefix("s3://").ok_or(FORMS)?;
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if name.is_empty() || !name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it)) {
            return Err(format!("{FORMS}, with only letters, digits, dots and dashes in the name"));
        }
        Ok(Self::S3 { name: name.into(), prefix: Path::parse(prefix).map_err(|error| error.to_string())? })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::S3 { name, prefix } => write!(f, "s3://{name}/{prefix}"),
            Self::Folder(path) => write!(f, "file://{}", path.display()),
            Self::Open(objects) => objects.fmt(f),
        }
    }
}

impl Location {
    /// It makes no request. S3's address and keys come from the environment.
    pub fn open(&self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        let is_text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            Some((name.into_string().ok()?, value.into_string().ok()?))
        };
        self.open_with(std::env::vars_os().filter_map(is_text).collect())
    }

    /// The bucket for a node, which keeps a note in a folder of its own.
    ///
    /// A folder that is not mounted would take writes like any other, and lose them once it is. So a node marks the folder when it
    /// is first given it, and never again, and writes only while the mark is there.
    pub fn attach(&self, own: &std::path::Path) -> anyhow::Result<Bucket> {
        let mut bucket = Bucket::new(self.open()?);
        let Self::Folder(path) = self else { return Ok(bucket) };
        let note = own.join("folder");
        if std::fs::read_to_string(&note).ok() != Some(self.to_string()) {
            let make = |dir| std::fs::DirBuilder::new().recursive(true).mode(0o700).create(dir);
            let marked = make(&**path).and_then(|()| File::create(path.join(MARKER))?.sync_all());
            marked.and_then(|()| File::open(path)?.sync_all()).with_context(|| format!("cannot write to {self}"))?;
            // A full disk must not keep the node from starting.
            make(own).and_then(|()| std::fs::write(note, self.to_string())).ok();
        }
        bucket.folder = Some(path.clone());
        Ok(bucket)
    }

    pub fn open_with(&self, variables: Vec<(String, String)>) -> anyhow::Result<Arc<dyn ObjectStore>> {
        Ok(match self {
            Self::S3 { name, prefix } => Arc::new(PrefixStore::new(s3(name, variables)?, prefix.clone())),
            Self::Folder(path) => {
                let files = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
                Arc::new(PrefixStore::new(files, Path::from_absolute_path(path)?))
            }
            Self::Open(objects) => objects.clone(),
        })
    }
}

fn s3(name: &str, mut variables: Vec<(String, String)>) -> anyhow::Result<impl ObjectStore + use<>> {
    variables.retain(|(name, value)| name.starts_with("AWS_") && !value.is_empty());
    let settings = variables.iter().filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)));
    let builder = settings.fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value));
    let given = |key: &Key| builder.get_config_value(key);
    let is_whole = |key: &&Key| match key {
        Key::WebIdentityTokenFile => given(&Key::RoleArn).is_some(),
        Key::ContainerCredentialsFullUri => given(&Key::ContainerAuthorizationTokenFile).is_some(),
        _ => true,
    };
    ensure!(
        SOURCES_OF_KEYS.iter().filter(is_whole).any(|key| given(key).is_some()),
        "S3 needs keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT for an EC2 instance's role"
    );
    if let Some(endpoint) = given(&Key::S3Endpoint).or(given(&Key::Endpoint)) {
        let url = reqwest::Url::parse(&endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let url = url.context("AWS_ENDPOINT_URL must begin with https:// or http://")?;
        let allows_http = given(&Key::Client(ClientConfigKey::AllowHttp)).is_some_and(|it| it == "true");
        ensure!(url.scheme() == "https" || allows_http, "{url} would get traces unencrypted: set AWS_ALLOW_HTTP=true");
    }
    let authorities = variables.iter().find(|(name, _)| name == "AWS_CA_BUNDLE").map(|(_, file)| file.as_ref());
    // A request has only seconds, and its error should say more than that they have passed.
    let retry = RetryConfig { max_retries: 2, retry_timeout: Duration::from_secs(1), ..RetryConfig::default() };
    // Several servers refuse a request that deletes many objects.
    let builder = builder.with_config(Key::DisableBulkDelete, "true");
    Ok(builder.with_bucket_name(name).with_retry(retry).with_http_connector(Connector::new(authorities)?).build()?)
}

#[test]
fn a_location_is_s3_or_an_absolute_folder() {
    for good in ["s3://traces/prod/eu", "s3://traces/", "file:///mnt/traces"] {
        assert_eq!(good.parse::<Location>().unwrap().to_string(), good);
    }
    for bad in ["", "traces", "s3://", "s3://key:secret@traces", "s3://a/../b", "s3://a/b//c", "file://x", "gs://a"] {
        assert!(bad.parse::<Location>().is_err(), "{bad}");
    }
}

#[test]
fn s3_needs_a_source_of_keys_and_leave_to_go_unencrypted() {
    let open = |variables: &[(&str, &str)]| {
        let variables = variables.iter().map(|(name, value)| (format!("AWS_{name}"), value.to_string()));
        "s3://traces".parse::<Location>().unwrap().open_with(variables.collect()).map(drop).map_err(|it| it.to_string())
    };
    let all = [
        ("ENDPOINT_URL", "http://127.0.0.1:1"),
        ("ACCESS_KEY_ID", "a"),
        ("SECRET_ACCESS_KEY", "b"),
        ("ALLOW_HTTP", "true"),
    ];
    assert!(open(&all[..1]).unwrap_err().contains("needs keys"));
    assert!(open(&[all[0], ("WEB_IDENTITY_TOKEN_FILE", "token")]).unwrap_err().contains("needs keys"));
    assert!(open(&all[..3]).unwrap_err().contains("unencrypted"));
    assert_eq!(open(&all), Ok(()));
}
