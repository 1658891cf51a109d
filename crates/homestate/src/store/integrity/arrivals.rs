//! Where a damaged store's lost pending writes were in the order of arrival, and which devices still have them.
//!
//! That order is the only record of what a pending write depends on. So a write that arrived after a lost one waits
//! while the lost one's author, or a peer that has it, may still deliver it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::atomic::Ordering::SeqCst,
};

use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::WriteHeader,
    escrow::HolderId,
    knowledge::VersionVector,
    membership::{
        self,
        sync_time::{self, ORIGINAL_STORE, SyncTarget},
    },
    restore::{get_state, may_be_copy_version},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{completion::update_document, lost_log::read_sequences, staged_writes::list_delivered_leaves};
use crate::{Result, StoreTransaction, action::guard::related::is_first_holder};

pub(super) const DOCUMENT_NAME: &str = "repair/arrivals";
/// The actors that have a pending write. It names the author of a write whose row is destroyed, and shows that the
/// write's transfers to peers were recorded.
pub(super) const RELAYED_ACTORS_DOCUMENT: &str = "repair/relayed-actors";
/// The pending writes that each peer's store has delivered or acknowledged, or that were sent to it.
pub(super) const PEER_COPIES_DOCUMENT: &str = "repair/peer-copies";

/// Stands for every device in [`Arrivals::peer_copies`].
pub(super) const ANY_PEER: DeviceId = DeviceId::CLOUD;

pub(super) type PeerCopies = BTreeMap<SyncTarget, VersionVector>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Arrivals {
    /// Lower bounds of the row ids of lost writes. Each also bounds the later writes of its actor.
    pub row_ids: BTreeMap<Version, i64>,
    /// An actor that is not listed is this device's.
    pub devices: BTreeMap<ActorId, DeviceId>,
    pub peer_copies: PeerCopies,
    /// The writes that the damaged store had.
    pub known: VersionVector,
    /// It also had the current log through this position.
    pub shared_position: Position,
    /// The repair has saved its own [sync time](membership::sync_time).
    pub has_sync_time: bool,
    /// The devices that only damaged rows name. Their ids may be corrupt.
    pub unchecked_authors: BTreeSet<DeviceId>,
    /// The repair's request for a sync of each device and store.
    pub requests: BTreeMap<SyncTarget, Version>,
}

/// A lost write.
pub(super) struct Gap {
    pub row_id: i64,
    /// Its author and the peers that have it.
    pub holders: Vec<DeviceId>,
}

impl Arrivals {
    pub fn list_holders(&self, version: Version) -> Vec<DeviceId> {
        let peers = self.peer_copies.iter().filter(|(_, copies)| copies.contains(version)).map(|((peer, _), _)| peer);
        peers.chain(self.devices.get(&version.actor)).copied().collect()
    }

    /// Reports whether `device` may have received a pending write of another device from this store.
    fn may_have_received(&self, device: DeviceId) -> bool {
        let mut copies = self.peer_copies.iter().filter(|((peer, _), _)| [device, ANY_PEER].contains(peer));
        copies.any(|(_, versions)| versions.iter().any(|last| self.devices.get(&last.actor) != Some(&device)))
    }

    /// Returns the first row id that the lost write `version` can have had. `intact_ids` are sorted, and `previous_id`
    /// is that of its actor's previous write.
    pub fn find_row_id(&self, version: Version, previous_id: Option<i64>, intact_ids: &[RangeInclusive<i64>]) -> i64 {
        let bound = self.row_ids.range(Version { sequence: 0, ..version }..=version).next_back().map(|(_, id)| *id);
        // An empty table starts at 1. Only a rewind uses lower ids.
        let first_id = intact_ids.first().map_or(1, |ids| if *ids.start() > 0 { 1 } else { i64::MIN });
        let mut row_id = bound.max(previous_id).unwrap_or(first_id);
        for ids in &intact_ids[intact_ids.partition_point(|ids| *ids.end() < row_id)..] {
            if !ids.contains(&row_id) {
                break;
            }
            row_id = ids.end() + 1;
        }
        row_id
    }
}

/// Notes the author of a write that is about to become pending.
pub(in crate::store) fn record_arrival(transaction: &mut StoreTransaction<'_>, header: &WriteHeader<'_>) {
    let actor = header.version.actor;
    if transaction.state.unpositioned.get_sequence(actor) == 0 {
        transaction.relayed_actors.insert(actor, header.device);
    }
}

/// Call it before a message to `peer` leaves, because its acknowledgement may never arrive.
pub(crate) fn record_peer_transfer(transaction: &mut StoreTransaction<'_>, peer: SyncTarget) -> Result<()> {
    record_peer_copies(transaction, peer, &transaction.state.unpositioned.clone())
}

/// Records that `peer` has the writes that became pending since `previous_versions` were the last pending ones.
pub(crate) fn record_peer_delivery(
    transaction: &mut StoreTransaction<'_>,
    peer: SyncTarget,
    previous_versions: &VersionVector,
) -> Result<()> {
    let delivered = transaction.state.unpositioned.iter().filter(|last| !previous_versions.contains(*last)).collect();
    record_peer_copies(transaction, peer, &delivered)
}

/// Records that `peer` may have the writes that `seen` covers.
pub(crate) fn record_peer_copies(
    transaction: &mut StoreTransaction<'_>,
    peer: SyncTarget,
    seen: &VersionVector,
) -> Result<()> {
    let is_pending = |version: Version| transaction.state.unpositioned.get_sequence(version.actor) > 0;
    if !seen.iter().any(is_pending) {
        return Ok(());
    }
    let mut copies: PeerCopies = transaction.read_document(PEER_COPIES_DOCUMENT)?.unwrap_or_default();
    copies.entry(peer).or_default().extend(seen.iter().filter(|version| version.sequence > 0));
    copies.values_mut().for_each(|versions| versions.retain(is_pending));
    copies.retain(|_, versions| !versions.is_empty());
    update_document(transaction, PEER_COPIES_DOCUMENT, &copies)
}

pub(in crate::store) fn store_relayed_actors(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    if transaction.relayed_actors.is_empty() {
        return Ok(());
    }
    let mut actors: BTreeMap<ActorId, DeviceId> =
        transaction.read_document(RELAYED_ACTORS_DOCUMENT)?.unwrap_or_default();
    actors.append(&mut transaction.relayed_actors);
    actors.retain(|actor, _| transaction.state.unpositioned.get_sequence(*actor) > 0);
    update_document(transaction, RELAYED_ACTORS_DOCUMENT, &actors)
}

/// Returns `arrivals` with each enrolled device in place of [`ANY_PEER`].
pub(super) fn resolve_unknown_peers(transaction: &mut StoreTransaction<'_>, arrivals: &Arrivals) -> Result<Arrivals> {
    let mut arrivals = arrivals.clone();
    if let Some(versions) = arrivals.peer_copies.remove(&(ANY_PEER, None)) {
        for record in membership::list_devices(transaction)? {
            arrivals.peer_copies.entry((record.device, None)).or_default().extend(versions.iter());
        }
    }
    Ok(arrivals)
}

/// Asks each of `devices` once for a write at its next sync, which ends the wait for it.
pub(super) fn request_syncs(
    transaction: &mut StoreTransaction<'_>,
    devices: &BTreeSet<DeviceId>,
    arrivals: &mut Arrivals,
) -> Result<()> {
    for &device in devices {
        for target in list_awaited_stores(transaction, arrivals, device)?.into_iter().chain([(device, None)]) {
            if find_request_version(transaction, arrivals, target)?.is_none() {
                arrivals.requests.insert(target, sync_time::request_sync(transaction, target)?);
            }
        }
    }
    Ok(())
}

/// Answers the other stores' requests to this device, and to its store `holder`. Returns whether there was one.
pub(crate) fn answer_sync_requests(transaction: &mut StoreTransaction<'_>, holder: Option<HolderId>) -> Result<bool> {
    let is_original = holder.map_or(Ok(false), |holder| is_first_holder(transaction, holder))?;
    let (device, mut has_answered) = (transaction.store.get_principal().device, false);
    for holder in [holder, is_original.then_some(ORIGINAL_STORE)].into_iter().filter(Option::is_some).chain([None]) {
        has_answered |= sync_time::answer_sync_request(transaction, (device, holder))?;
    }
    Ok(has_answered)
}

/// Returns the stores of `device` that may have a write which this store lacks, and have yet to answer the repair's
/// request. A copy of such a store may lack that write. So no answer counts for a store that named no holder, and only
/// the original store's if the recipients are unknown. Only the application can tell that another store has replaced it.
fn list_awaited_stores(
    transaction: &mut StoreTransaction<'_>,
    arrivals: &Arrivals,
    device: DeviceId,
) -> Result<Vec<SyncTarget>> {
    let mut stores = Vec::new();
    if transaction.store.is_loss_accepted.load(SeqCst) && has_followed_request(transaction, arrivals, device)? {
        return Ok(stores);
    }
    for (&target, copies) in &arrivals.peer_copies {
        let target @ (peer, holder) = if target.0 == ANY_PEER { (device, Some(ORIGINAL_STORE)) } else { target };
        if peer != device || read_sequences(transaction, copies.iter())?.contains_all(copies) {
            continue;
        }
        let is_answered = match find_request_version(transaction, arrivals, target)? {
            Some(version) if holder.is_some() => sync_time::find_sync_request(transaction, target, version)?.is_none(),
            _ => false,
        };
        stores.extend((!is_answered).then_some(target));
    }
    Ok(stores)
}

/// Omits a request that was discarded with the repair's download.
fn find_request_version(
    transaction: &mut StoreTransaction<'_>,
    arrivals: &Arrivals,
    target: SyncTarget,
) -> Result<Option<Version>> {
    let Some(&version) = arrivals.requests.get(&target) else { return Ok(None) };
    Ok((version.sequence <= transaction.get_highest_sequence(version.actor)?).then_some(version))
}

/// Reports whether a store of `device` has answered the repair's request.
fn has_followed_request(transaction: &mut StoreTransaction<'_>, arrivals: &Arrivals, device: DeviceId) -> Result<bool> {
    let Some(version) = find_request_version(transaction, arrivals, (device, None))? else { return Ok(false) };
    Ok(sync_time::find_sync_request(transaction, (device, None), version)?.is_none())
}

/// Returns the devices from which no lost write can be expected: this one, the cloud, the removed ones, the leaves whose
/// staged writes it has received, and those that have uploaded a write which the damaged store had not seen.
/// That write followed all that the store had from
/// its device. It may precede what its device had from the store, so a peer must also have followed the request.
pub(super) fn list_drained_devices(
    transaction: &mut StoreTransaction<'_>,
    arrivals: &Arrivals,
) -> Result<BTreeSet<DeviceId>> {
    let mut devices = BTreeSet::from([transaction.store.get_principal().device, DeviceId::CLOUD]);
    let records = membership::list_devices_and_sign_ins(transaction)?.into_iter();
    devices.extend(records.filter(|record| record.is_removed() || record.is_sign_in()).map(|record| record.device));
    devices.append(&mut list_delivered_leaves(transaction, arrivals)?);
    for &author in &arrivals.unchecked_authors {
        // A corrupt id never syncs. It can be removed only after a restore that may have lost enrollments.
        if membership::get_device(transaction, author)?.is_none() && !get_state(transaction)?.may_lack_enrollments() {
            devices.insert(author);
        }
    }
    let mut uploaders = BTreeSet::new();
    for entry in transaction.state.actors.read_entries(transaction.connection, arrivals.shared_position)? {
        // The gate writes for an action's submitter also while that is offline.
        let cloud_actor = entry.actor.get_cloud_actor(entry.device);
        let is_by_gate = transaction.state.actors.read_sequence(transaction.connection, cloud_actor)? > 0;
        let last = Version { actor: entry.actor, sequence: entry.sequence };
        // Any store uploads the copy of a skipped write.
        if !is_by_gate && !may_be_copy_version(last) && !arrivals.known.contains(last) {
            uploaders.insert(entry.device);
        }
    }
    for device in uploaders {
        if (!arrivals.may_have_received(device) || has_followed_request(transaction, arrivals, device)?)
            && list_awaited_stores(transaction, arrivals, device)?.is_empty()
        {
            devices.insert(device);
        }
    }
    Ok(devices)
}
