//! Small objects that are found by their path, and that no manifest names. Each ends with its checksum.

use std::collections::HashSet;

use backtrail_model::version::Version;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::inventory::LISTINGS_AT_ONCE;
use crate::{Bucket, Error, Manifest, Name, Prefix, encode};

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
        Ok(self.all_in(folder).await?.into_iter().map(|object| object.location.to_string()).collect())
    }

    /// The objects that the manifest names and the bucket lacks.
    pub async fn missing(&self, manifest: &Manifest) -> Result<HashSet<Name>, Error> {
        let names = Vec::from_iter(manifest.names().chain(manifest.parts.iter().map(|part| part.data)));
        let hours = HashSet::<Prefix>::from_iter(names.iter().map(|name| name.prefix));
        let list = async |hour: Prefix| self.hashed_in(&hour.to_string()).await;
        let listings = stream::iter(Vec::from_iter(hours.into_iter().map(list))).buffer_unordered(LISTINGS_AT_ONCE);
        let present = HashSet::<Path>::from_iter(listings.try_concat().await?.into_iter().map(|it| it.location));
        Ok(names.into_iter().filter(|name| !present.contains(&name.path())).collect())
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
