//! The interfaces through which contract, escrow and membership logic reads and writes items.

use crate::{
    ActorId, Cursor, DeviceId, EpochId, HouseholdId, Knowledge, Position, Result, Version,
    item::{CallerBasis, CallerHistory, CausalContext, Item, PreparedWrite},
    knowledge::VersionVector,
    limits::MAX_PAGE_VALUE_BYTES,
    scope_id::{ScopeId, ScopeKey},
    token::{JournalRange, ReadPoint, SelectorSet},
};

/// Bounds the memory of [`ItemView::fetch_items`] on a view that does not know its values' sizes.
const DEFAULT_FETCH_ITEMS: usize = 256;

/// A consistent view of one household's items, on a device or at the authority.
pub trait ItemView {
    /// Returns the writes that this view shows. At the authority every write has a position.
    fn get_knowledge(&mut self) -> Result<Knowledge>;

    /// Reports whether `cursor` is a prefix of this replica's log.
    fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool>;

    /// Returns the highest sequence seen from `actor`, with or without a position, or 0.
    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64>;

    /// Returns the live versions of `key`, tombstones included.
    fn get_item(&mut self, key: &str) -> Result<Item>;

    /// As [`Self::get_item`], for a caller that reads no value. A put's value may be empty.
    fn get_versions(&mut self, key: &str) -> Result<Item> {
        self.get_item(key)
    }

    /// Returns the size of the values of an `item` from this view, with those that the view has omitted.
    fn count_value_bytes(&self, item: &Item) -> usize {
        item.iter_values().map(|value| value.len()).sum()
    }

    /// Returns what [`Self::get_item`] would, if the view has that in memory.
    fn find_cached_item(&self, _key: &str) -> Option<&Item> {
        None
    }

    /// Returns `false` only if every system item under `prefix` is absent. It spares lookups of rare kinds of items.
    fn may_have_items(&mut self, _prefix: &'static str) -> Result<bool> {
        Ok(true)
    }

    /// Returns, in key order, the first `limit` items under `prefix` that are not absent and whose
    /// key is greater than `after_key`. The empty prefix matches only the default scope.
    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> Result<Vec<Item>>;

    /// As [`Self::list_items`], for a caller that pages: it may return fewer items, to bound their memory. Also returns
    /// whether no item follows them.
    fn fetch_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> Result<(Vec<Item>, bool)> {
        let limit = limit.min(DEFAULT_FETCH_ITEMS);
        let items = self.list_items(prefix, after_key, limit)?;
        let is_exhausted = items.len() < limit;
        Ok((items, is_exhausted))
    }

    /// Returns the versions, each with its position, of up to `limit` first items under `prefix`. A node reads no value for it.
    fn list_version_ids(&mut self, prefix: &str, limit: usize) -> Result<Vec<(Version, Option<Position>)>> {
        let mut items = Vec::new();
        loop {
            let after_key = items.last().map(|item: &Item| item.key.clone());
            let (page, is_exhausted) = self.fetch_items(prefix, after_key.as_deref(), limit - items.len())?;
            items.extend(page.into_iter().map(|mut item| {
                item.versions.iter_mut().for_each(|live| live.value = None);
                item
            }));
            if is_exhausted || items.len() >= limit {
                return Ok(items
                    .iter()
                    .flat_map(|item| &item.versions)
                    .map(|live| (live.version, live.position))
                    .collect());
            }
        }
    }

    /// Returns the items of `keys`, absent ones included. It ends after the item with which their values reach
    /// [`MAX_PAGE_VALUE_BYTES`].
    fn fetch_keys(&mut self, keys: &[String]) -> Result<Vec<Item>> {
        let (mut items, mut value_bytes) = (Vec::new(), 0);
        while let Some(key) = keys.get(items.len()).filter(|_| value_bytes < MAX_PAGE_VALUE_BYTES) {
            let item = self.get_item(key)?;
            value_bytes += self.count_value_bytes(&item);
            items.push(item);
        }
        Ok(items)
    }

    /// Calls `visit` for the puts and deletes that match `selectors` and have a position greater
    /// than `after` or none. Superseded writes may be omitted. The cost follows the writes after
    /// `after`, never the number of items.
    fn scan_changes(
        &mut self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Result<()>;

    /// Returns `true` only if [`Self::scan_changes`] omits no superseded write after `position`.
    fn has_all_writes_after(&mut self, _position: Position) -> Result<bool> {
        Ok(false)
    }

    /// Returns the device and the timestamp of the write at `position`, if the view can read them without a lookup of its key.
    fn find_write_origin(&mut self, _position: Position) -> Result<Option<(DeviceId, i64)>> {
        Ok(None)
    }

    /// The default is that of a replica in a test or a simulation.
    fn get_household(&self) -> HouseholdId {
        HouseholdId::default()
    }

    fn is_device(&self) -> bool {
        false
    }

    /// Returns the device that has this view, if it is a leaf.
    fn get_leaf_device(&self) -> Option<crate::DeviceId> {
        None
    }

    /// Fails if this view is a leaf's, and lacks the key `name` or a key that starts with it.
    fn check_subscribed(&mut self, _name: &str) -> Result<()> {
        Ok(())
    }

    /// Returns the member of the device that has this view, or `None` in the cloud.
    fn get_member(&self) -> Option<&str> {
        None
    }

    /// Returns the signed-in member for whom the cloud reads this view.
    fn get_sign_in(&self) -> Option<&crate::SignIn> {
        None
    }

    /// Returns the key that a device has received for the private scope `id`.
    fn read_scope_key(&mut self, _id: ScopeId) -> Result<Option<ScopeKey>> {
        Ok(None)
    }

    /// Returns a secret that every store of this device has, and no other device. It never changes.
    fn read_device_secret(&mut self) -> Result<Vec<u8>> {
        Ok(Vec::new())
    }

    /// Returns what a device keeps outside the log in place of the authority's private item `key`.
    fn read_private_value(&mut self, _key: &str) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Returns what the token of a read of this view holds. Its size is bounded.
    fn get_read_point(&mut self) -> Result<ReadPoint> {
        Ok(ReadPoint::new(self.get_household(), self.get_knowledge()?))
    }

    /// Returns the versions of `item` that the caller on `device` has read or written. Without a store, `device` is one
    /// writer whose reads are unknown.
    fn get_caller_basis(&mut self, item: &Item, device: DeviceId) -> Result<CallerBasis> {
        let mut supersedes = Vec::new();
        for live in item.versions.iter().filter(|live| live.device == device) {
            // A marker has the cloud's device too.
            if device != DeviceId::CLOUD || self.is_requested_write(live.version, device, live.position)? {
                supersedes.push(live.version);
            }
        }
        let basis = CausalContext { supersedes, ..item.get_blind_basis(device, self.get_knowledge()?.cursor.position) };
        Ok(CallerBasis { basis, history: CallerHistory::Writes })
    }

    /// Reports whether the authority made the write for a request of `device`. Only then is its actor derived from the
    /// epoch of its `position`. An uploaded write and a marker have other actors.
    fn is_requested_write(&mut self, version: Version, device: DeviceId, position: Option<Position>) -> Result<bool> {
        // The derivation is an XOR, and so its own inverse.
        let epoch = EpochId(ActorId::for_authority(EpochId(version.actor.0), device).0);
        position.map_or(Ok(false), |position| self.contains_cursor(Cursor { epoch, position }))
    }

    /// Returns the writes that `range` stands for, or `None` unless this replica issued it and still has it.
    fn read_journal(&mut self, _range: &JournalRange) -> Result<Option<VersionVector>> {
        Ok(None)
    }

    /// Returns the value of the policy that a device received when it joined. It applies until the log has a policy.
    fn read_initial_policy(&mut self) -> Result<Option<Vec<u8>>> {
        Ok(None)
    }

    /// Returns the value of the ledger `key` if the authority has sent one ahead of this view's log.
    fn find_out_of_band_ledger(&self, _key: &str) -> Option<&[u8]> {
        None
    }
}

/// A view whose writes become durable and visible together, or not at all if the caller fails.
///
/// Reads see the transaction's own earlier writes.
pub trait Transaction: ItemView {
    /// Adds `write` without checking limits or permissions, and returns its version.
    fn write(&mut self, write: PreparedWrite) -> Result<Version>;

    /// Attributes the following user writes to `device`. A store attributes all its writes to its own device.
    fn set_author(&mut self, _device: DeviceId) {}

    /// Adds a delete of `key` that no write supersedes unseen, so that the next put is in conflict. Only the authority can, and
    /// it flags the writes of others when they arrive.
    fn add_delete_marker(&mut self, _key: &str) -> Result<()> {
        Ok(())
    }

    /// Removes those of `versions` that are live, each from its key. Only the authority can, and others leave them.
    fn retire_versions(&mut self, _versions: Vec<(String, Version)>) -> Result<()> {
        Ok(())
    }

    /// Returns `false` once work that can be continued must be left to a later transaction.
    fn has_capacity(&self) -> bool {
        true
    }
}
