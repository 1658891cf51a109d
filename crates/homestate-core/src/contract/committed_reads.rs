//! The reads of a device's commits, from which a restored store recovers its watches. The summary pass retires them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ActionId, watch::find_covering_read};
use crate::{
    DeviceId, Position, Result,
    item::{Basis, PreparedWrite},
    restore::Reuploads,
    system,
    token::{ReadSet, SelectorSet},
    view::{ItemView, Transaction},
};

pub(super) const READS_PREFIX: &str = "\0reads/";

#[derive(Debug, Serialize, Deserialize)]
pub struct CommittedReads {
    pub reads: ReadSet,
    pub committed_at_ms: i64,
}

impl system::SystemValue for CommittedReads {}

impl CommittedReads {
    /// Call it in the transaction that commits `id`, before the action's writes.
    pub(super) fn insert_item(
        transaction: &mut dyn Transaction,
        id: &ActionId,
        reads: &ReadSet,
        committed_at_ms: i64,
    ) -> Result<()> {
        let Some((knowledge, _)) = reads.groups.last() else { return Ok(()) };
        let reads = match find_covering_read(reads) {
            Some(read) => ReadSet { groups: vec![(knowledge.clone(), vec![read])] },
            None => reads.clone(),
        };
        let value = Some(system::encode_value(&Self { reads, committed_at_ms })?);
        transaction.write(PreparedWrite { key: id.build_key(READS_PREFIX), value, basis: Basis::default() }).map(drop)
    }

    /// Returns the request ids of the commits of `device` whose reads follow `position`.
    pub fn list_request_ids(view: &mut dyn ItemView, device: DeviceId, position: Position) -> Result<BTreeSet<String>> {
        let (selectors, mut ids) =
            (SelectorSet { prefixes: vec![READS_PREFIX], ..Default::default() }, BTreeSet::new());
        view.scan_changes(position, &selectors, &mut |key, _, _| {
            let id = ActionId::parse_prefixed_key(READS_PREFIX, key).filter(|id| id.device == device);
            ids.extend(id.map(|id| id.request_id));
        })?;
        Ok(ids)
    }

    /// Omits an item that a reupload has brought, because the position of its commit is in a lost log.
    pub fn read_item(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<Self>> {
        let (item, reuploads) = (view.get_item(&id.build_key(READS_PREFIX))?, Reuploads::load(view)?);
        if item.versions.iter().filter_map(|live| live.position).any(|position| reuploads.find_fork(position).is_some())
        {
            return Ok(None);
        }
        system::decode_item(&item, |first, _| first)
    }
}
