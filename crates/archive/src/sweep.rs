//! Deleting objects.
//!
//! An object is deleted by its age alone, once all that it can hold has expired. So a cluster whose disks were rolled back, and which
//! has forgotten its newer objects, deletes none of them early. A cluster deletes only its own, and those of the clusters that it has replaced.

use std::collections::HashSet;

use backtrail_model::Category;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;

use crate::bucket::LISTING_PATIENCE;
use crate::{Bucket, Error, Name, Prefix, Shelf};

/// An object stays for this long after its hour has expired, for reads and moves that were under way.
const GRACE_US: u64 = 3_600_000_000;

impl Bucket {
    /// Deletes the owner's expired objects, unless the shelf still names them. `expired_before_us` is asked for each class.
    pub async fn sweep(
        &self,
        owner: u64,
        shelf: &Shelf,
        expired_before_us: impl Fn(Option<Category>) -> u64,
    ) -> Result<(), Error> {
        let data = shelf.manifest.parts.iter().map(|part| part.data);
        let named: HashSet<Path> = data.chain(shelf.manifest.names()).chain(shelf.name).map(Name::path).collect();
        let sweep = async {
            for class in Category::ALL.into_iter().map(Some).chain([None]) {
                let before_us = expired_before_us(class).saturating_sub(GRACE_US);
                let hours = self.objects.list_with_delimiter(Some(&Prefix::folder_of(owner, class).into())).await?;
                for folder in hours.common_prefixes {
                    let hour = folder.filename().and_then(|hour| hour.parse().ok());
                    if hour.is_some_and(|hour| Prefix { owner, class, hour }.is_before(before_us)) {
                        let all = self.objects.list(Some(&folder)).map_ok(|object| object.location);
                        let unnamed: Vec<_> =
                            all.try_filter(|path| future::ready(!named.contains(path))).try_collect().await?;
                        let deleting = self.objects.delete_stream(stream::iter(unnamed).map(Ok).boxed());
                        deleting.try_for_each(|_| future::ok(())).await?;
                    }
                }
            }
            Ok(())
        };
        tokio::time::timeout(LISTING_PATIENCE, sweep).await.map_err(|_| Error::Silent)?
    }
}
