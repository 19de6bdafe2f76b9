//! Small objects that are found by their path, and that no manifest names. Each ends with its checksum.

use std::collections::HashSet;

use backtrail_model::version::Version;
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::LISTING_PATIENCE;
use crate::{Bucket, Error, Manifest, Name, encode};

impl Bucket {
    pub async fn write_record(&self, path: &str, version: Version, value: &impl Serialize) -> Result<(), Error> {
        self.check_mounted().await?;
        let mut content = encode(version, value);
        content.extend(xxh3_64(&content).to_le_bytes());
        self.timed(content.len() as u64, self.objects.put(&path.into(), content.into())).await??;
        Ok(())
    }

    pub async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let found = self.timed(0, self.objects.get(&path.into())).await??;
        let content = self.timed(found.meta.size, found.bytes()).await??;
        let read = || {
            let (stamped, _) = content.split_last_chunk().filter(|(it, sum)| xxh3_64(it).to_le_bytes() == **sum)?;
            crate::unstamp(stamped)
        };
        read().ok_or_else(|| Error::Failed(format!("{path} is damaged, or of a later release")))
    }

    pub async fn remove_record(&self, path: &str) -> Result<(), Error> {
        Ok(self.timed(0, self.objects.delete(&path.into())).await??)
    }

    /// The paths of all objects under the folder.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.check_mounted().await?;
        let paths = self.objects.list(Some(&folder.into())).map_ok(|object| object.location.to_string()).try_collect();
        Ok(tokio::time::timeout(LISTING_PATIENCE, paths).await.map_err(|_| Error::Silent)??)
    }

    /// The objects that the manifest names and the bucket lacks.
    pub async fn missing(&self, manifest: &Manifest) -> Result<HashSet<Name>, Error> {
        let mut present = HashSet::new();
        for owner in &manifest.owners {
            present.extend(self.list(&format!("{owner:016x}")).await?);
        }
        let names = manifest.names().chain(manifest.parts.iter().map(|part| part.data));
        Ok(names.filter(|name| !present.contains(&name.to_string())).collect())
    }

    pub async fn has(&self, path: &str) -> Result<bool, Error> {
        self.check_mounted().await?;
        self.finds(path).await
    }

    pub(crate) async fn finds(&self, path: &str) -> Result<bool, Error> {
        match self.timed(0, self.objects.head(&Path::from(path))).await? {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }
}
