//! Reads items within the request's memory reservation.
//!
//! A response has the versions of one snapshot. The values of a very large item are loaded while it is sent. If a
//! compaction has dropped one by then, the body fails.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use homestate_api::{
    DeferredValues, MAX_PAGE_VALUE_BYTES, Response, Result,
    http::{PAGE_BYTES, SMALL_BODY_BYTES},
};
use homestate_core::log::HouseholdLog;
use homestate_storage::OmittedValue;

use super::HouseholdBackend;
use crate::NodeError;

/// An item's values are in memory as bytes, as strings and as the response.
const ITEM_COPY_COUNT: usize = 3;
/// The largest item that needs no reservation, and the largest that the reservation of a page covers.
const UNRESERVED_ITEM_BYTES: usize = SMALL_BODY_BYTES / 2;
const PAGE_ITEM_BYTES: usize = MAX_PAGE_VALUE_BYTES / 2;
/// The values of a larger item are deferred.
const MAX_LOADED_ITEM_BYTES: usize = 8 << 20;

impl HouseholdBackend {
    /// Reads a response from one snapshot. At an item that the reservation does not cover it reserves more, and starts
    /// again. If `is_paged`, the request has reserved a page.
    pub(super) async fn read_items(
        &self,
        is_paged: bool,
        read: impl Fn(&mut dyn HouseholdLog) -> Result<Response> + Send + Sync,
    ) -> Result<(Response, DeferredValues)> {
        let (base_bytes, mut max_item_bytes) =
            if is_paged { (PAGE_BYTES, PAGE_ITEM_BYTES) } else { (0, UNRESERVED_ITEM_BYTES) };
        loop {
            let query = self.read_log(|reader| {
                reader.set_max_item_bytes(max_item_bytes, max_item_bytes == MAX_LOADED_ITEM_BYTES);
                Ok((read(reader), reader.get_oversized_item_bytes(), reader.list_omitted_values()))
            });
            max_item_bytes = match query.await? {
                // The item may grow meanwhile.
                (_, Some(item_bytes), _) => (item_bytes + item_bytes / 4).min(MAX_LOADED_ITEM_BYTES),
                (result, None, omitted) => return Ok((result?, self.defer_values(omitted))),
            };
            self.reservation.reserve_bytes(base_bytes + ITEM_COPY_COUNT * max_item_bytes).await?;
        }
    }

    /// The futures keep the reservation.
    fn defer_values(&self, omitted: Vec<OmittedValue>) -> DeferredValues {
        let backend = Arc::new(self.clone());
        let defer_value = |value: OmittedValue| {
            let backend = backend.clone();
            // The inner box keeps the future small until it is polled.
            (value.version, async move { Box::pin(backend.load_value(value)).await }.boxed())
        };
        omitted.into_iter().map(defer_value).collect()
    }

    async fn load_value(&self, omitted: OmittedValue) -> Result<Bytes> {
        let _guard = self.node.households.query_locks.lock_household(self.household).await;
        let value = self.node.query_replica(self.household, |reader| reader.read_omitted_value(omitted))?;
        let build_error =
            || NodeError::from_unavailable(format!("version {} was superseded and compacted", omitted.version));
        Ok(value.ok_or_else(build_error)?)
    }
}
