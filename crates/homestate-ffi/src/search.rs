//! Full-text search.

use homestate::SearchOptions;

use crate::{Device, Item, error::Result};

#[derive(uniffi::Record)]
pub struct SearchHits {
    /// Best first.
    pub items: Vec<Item>,
    /// Further items match.
    pub has_more: bool,
}

#[uniffi::export]
impl Device {
    /// Returns the items under `prefix` whose key and values have every word of `query`. Each counts as a read of its key.
    #[uniffi::method(default(prefix = "", limit = 20, scope = None))]
    pub fn search_items(&self, query: String, prefix: String, limit: u32, scope: Option<String>) -> Result<SearchHits> {
        let options = SearchOptions { prefix, limit: limit as usize };
        let hits = self.get_handle()?.open_scope(scope.as_deref())?.search(&query, &options)?;
        Ok(SearchHits { items: hits.items.into_iter().map(Into::into).collect(), has_more: hits.has_more })
    }
}
