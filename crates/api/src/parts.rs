//! Loading the parts that an entry names, and the dictionaries that they need.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use backtrail_pack::parts::{Address, Page, read_part};
use backtrail_pack::{Content, PackError};
use foldhash::HashMap;

use crate::reader::offload;
use crate::{Store, Unavailable};

/// The cache starts again once it may take this much. It has room for the dictionaries of about 1,000 hosts, in the
/// unlikely case that all their templates are used.
const CACHE_BYTES: usize = 256 << 20;

type Pages = HashMap<Address, Arc<Page>>;

/// One node's dictionary pages, and their weight.
#[derive(Default)]
pub(crate) struct PageCache(Mutex<(Pages, usize)>);

impl PageCache {
    fn lock(&self) -> MutexGuard<'_, (Pages, usize)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds those that it has to `pages`, and returns the rest.
    fn take(&self, mut wanted: Vec<Address>, pages: &mut Pages) -> Vec<Address> {
        wanted.sort_unstable_by_key(|address| (address.shard, address.position, address.extent.offset));
        wanted.dedup();
        let (cached, _) = &*self.lock();
        wanted.retain(|address| cached.get(address).map(|page| pages.insert(*address, page.clone())).is_none());
        wanted
    }

    fn add(&self, address: Address, section: &[u8], pages: &mut Pages) -> Result<(), PackError> {
        let page = Arc::new(Page::parse(section)?);
        let (cached, weight) = &mut *self.lock();
        if *weight > CACHE_BYTES {
            (*cached, *weight) = Default::default();
        }
        *weight += page.weight();
        cached.insert(address, page.clone());
        pages.insert(address, page);
        Ok(())
    }

    /// Gives the entry the spans of all its parts, or fails. It takes one round of reads, or two for a new dictionary.
    pub async fn load_parts(&self, store: &dyn Store, mut content: Content) -> Result<Content, Unavailable> {
        if content.parts.is_empty() {
            return Ok(content);
        }
        let (bytes, parts, mut pages) = (content.size(), std::mem::take(&mut content.parts), Pages::default());
        let lacking = self.take(parts.iter().map(|part| part.page).collect(), &mut pages);
        let wanted: Vec<_> = parts.iter().map(|part| part.spans).chain(lacking.iter().copied()).collect();
        let mut sections = store.read_sections(&wanted).await?;
        for (address, section) in lacking.into_iter().zip(sections.split_off(parts.len())) {
            self.add(address, &section, &mut pages)?;
        }
        let lacking = self.take(pages.values().flat_map(|page| page.earlier.iter().copied()).collect(), &mut pages);
        for (&address, section) in lacking.iter().zip(store.read_sections(&lacking).await?) {
            self.add(address, &section, &mut pages)?;
        }
        let decode = move || {
            for (part, section) in parts.iter().zip(sections) {
                let addresses = pages[&part.page].earlier.iter().chain([&part.page]);
                let dictionary: Vec<&Page> = addresses.map(|address| &*pages[address]).collect();
                content.spans.push(read_part(&section, &dictionary)?);
            }
            Ok(content)
        };
        offload(bytes, decode).await
    }
}
