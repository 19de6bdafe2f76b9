//! Finding every byte that stores have written to the bucket, an hour's folder at a time.
//!
//! | a name in such a folder | is |
//! | --- | --- |
//! | a hash | an object of ours, whatever its content |
//! | a hash, `#` and a number | an upload to a shared folder that is unfinished. No listing of the library shows it |
//! | anything else | foreign, such as the marker that some tools make for a folder. It is left alone |

use std::io::ErrorKind;
use std::time::{Duration, SystemTime};

use backtrail_model::Category;
use futures::TryStreamExt;
use object_store::ObjectMeta;
use object_store::path::Path;
use tokio::time::timeout;

use crate::bucket::LISTING_PATIENCE;
use crate::{Bucket, Error, Prefix};

/// So many hours' folders are listed at once.
pub(crate) const LISTINGS_AT_ONCE: usize = 16;
/// An unfinished upload whose file has not changed for this long has lost its writer.
const ABANDONED_AFTER: Duration = Duration::from_secs(30);

fn is_hex(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn is_hash(name: &str) -> bool {
    is_hex(name, 32)
}

impl Bucket {
    async fn folders_in(&self, folder: Option<Path>) -> Result<Vec<String>, Error> {
        self.check_mounted().await?;
        let listing = timeout(LISTING_PATIENCE, self.objects.list_with_delimiter(folder.as_ref())).await;
        let folders = listing.map_err(|_| Error::Silent)??.common_prefixes;
        Ok(folders.iter().filter_map(|folder| Some(folder.filename()?.into())).collect())
    }

    /// Every [owner](Prefix::owner) that has an object.
    pub async fn owners(&self) -> Result<Vec<u64>, Error> {
        let folders = self.folders_in(None).await?;
        Ok(folders.iter().filter(|it| is_hex(it, 16)).filter_map(|it| u64::from_str_radix(it, 16).ok()).collect())
    }

    /// The folders in which these owners have objects.
    pub(crate) async fn hours(&self, owners: &[u64]) -> Result<Vec<Prefix>, Error> {
        let mut all = Vec::new();
        for &owner in owners {
            for class in Category::ALL.into_iter().map(Some).chain([None]) {
                let hours = self.folders_in(Some(Prefix::folder_of(owner, class).into())).await?;
                all.extend(hours.iter().filter_map(|hour| Some(Prefix { owner, class, hour: hour.parse().ok()? })));
            }
        }
        Ok(all)
    }

    /// The objects under the folder that are named by a hash.
    pub async fn hashed_in(&self, folder: &str) -> Result<Vec<ObjectMeta>, Error> {
        let mut objects = self.all_in(folder).await?;
        objects.retain(|object| object.location.filename().is_some_and(is_hash));
        Ok(objects)
    }

    pub(crate) async fn all_in(&self, folder: &str) -> Result<Vec<ObjectMeta>, Error> {
        self.check_mounted().await?;
        let listing = self.objects.list(Some(&folder.into())).try_collect();
        Ok(timeout(LISTING_PATIENCE, listing).await.map_err(|_| Error::Silent)??)
    }

    /// Removes an hour's unfinished uploads. It fails if one may still be under way.
    pub(crate) async fn remove_unfinished(&self, hour: Prefix) -> Result<(), Error> {
        let Some(folder) = self.folder.as_ref().map(|root| root.join(hour.to_string())) else { return Ok(()) };
        let remove = move || {
            let mut outcome = Ok(());
            for file in std::fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()? {
                if file.file_name().to_str().and_then(|it| it.split_once('#')).is_some_and(|(name, _)| is_hash(name)) {
                    let Ok(changed) = file.metadata().and_then(|it| it.modified()) else { continue };
                    let age = SystemTime::now().duration_since(changed).unwrap_or_else(|ahead| ahead.duration());
                    outcome = outcome.and(match age < ABANDONED_AFTER {
                        true => Err(std::io::Error::other(format!("{} is being uploaded", file.path().display()))),
                        false => std::fs::remove_file(file.path()),
                    });
                }
            }
            outcome
        };
        let removed = timeout(LISTING_PATIENCE, tokio::task::spawn_blocking(remove)).await;
        match removed.ok().and_then(Result::ok).ok_or(Error::Silent)? {
            // The library removes a folder with its last object.
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::Failed(error.to_string())),
            _ => Ok(()),
        }
    }
}
