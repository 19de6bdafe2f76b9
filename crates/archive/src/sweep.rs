//! Deleting objects.
//!
//! An object is deleted by its age alone, once all that it can hold has expired. So a cluster whose disks were rolled back, and which
//! has forgotten its newer objects, deletes none of them early. A cluster deletes only its own, and those of the clusters that it has replaced.

use std::collections::HashSet;

use backtrail_model::Category;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::{Bucket, Error, Name, Shelf};

/// An object stays for this long after its hour has expired, for reads and moves that were under way.
const GRACE_US: u64 = 3_600_000_000;
const DELETIONS_AT_ONCE: usize = 16;

impl Bucket {
    /// Deletes the owners' expired objects, unless the shelf still names them. `expired_before_us` is asked for each class.
    pub async fn sweep(
        &self,
        owners: &[u64],
        shelf: &Shelf,
        expired_before_us: impl Fn(Option<Category>) -> u64,
    ) -> Result<(), Error> {
        let data = shelf.manifest.parts.iter().map(|part| part.data);
        let named: HashSet<Path> = data.chain(shelf.manifest.names()).chain(shelf.name).map(Name::path).collect();
        for hour in self.hours(owners).await? {
            if hour.is_before(expired_before_us(hour.class).saturating_sub(GRACE_US)) {
                self.remove_unfinished(hour).await?;
                let all = self.hashed_in(&hour.to_string()).await?.into_iter().map(|object| object.location);
                let delete = async |path: Path| match self.timed(0, self.objects.delete(&path)).await? {
                    Err(object_store::Error::NotFound { .. }) => Ok(()),
                    deleted => deleted.map_err(Error::from),
                };
                let deleting = stream::iter(Vec::from_iter(all.filter(|path| !named.contains(path)).map(delete)));
                deleting.buffer_unordered(DELETIONS_AT_ONCE).try_collect::<()>().await?;
            }
        }
        Ok(())
    }
}
