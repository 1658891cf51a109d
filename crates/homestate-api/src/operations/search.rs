//! Full-text search on a device.

use homestate::SearchOptions;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{Item, LocalBackend, Result, local::ExecuteOnDevice, resolve_limit};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// Words that a key and its values must all have. No character is an operator. At most 1,024 bytes.
    pub query: String,
    #[serde(default)]
    pub prefix: String,
    /// The most hits: 1 to 10,000, by default 20.
    pub limit: Option<usize>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SearchHits {
    /// Best first.
    pub items: Vec<Item>,
    /// Further items match.
    pub has_more: bool,
}

impl ExecuteOnDevice for Search {
    async fn execute(self, backend: &LocalBackend) -> Result<SearchHits> {
        let limit = resolve_limit(self.limit.or(Some(SearchOptions::default().limit)))?;
        let hits = block_in_place(|| {
            let scope = backend.get_device().open_scope(self.scope.as_deref())?;
            scope.prefetch_hits(&self.query, &SearchOptions { prefix: self.prefix, limit })
        })?;
        Ok(SearchHits { items: hits.items.into_iter().map(Item::from).collect(), has_more: hits.has_more })
    }
}
