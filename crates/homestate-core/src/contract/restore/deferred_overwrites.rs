//! The [`Overwrites`] that arrive during a restore hold. They wait for its end, because a missing report may have the replaced
//! version, or a policy that forbids the later write. Those of a later report wait until its lost writes are applied again.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{REPORTED_WRITES_PREFIX, ReportedWrites};
use crate::{
    DeviceId, Result, Version,
    contract::{
        Overwrites,
        checks::{find_current_principal, find_write_violation},
        get_policy, get_record,
    },
    delegation::Delegation,
    item::PreparedWrite,
    model::record::find_records,
    restore::{RuleMarkers, get_awaited_devices},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// Followed by the version of the uploaded declaration.
const DEFERRED_PREFIX: &str = SystemKey::DeferredOverwrites.get_prefix();

#[derive(Serialize, Deserialize)]
struct DeferredOverwrites {
    device: DeviceId,
    /// Those of the later writes' [`Delegation`], if they have one.
    allowed_prefixes: Option<Vec<String>>,
    overwrites: Overwrites,
    /// For each of `overwrites`, whether the later write is a delete.
    are_deletes: Vec<bool>,
}

impl system::SystemValue for DeferredOverwrites {}

impl Overwrites {
    /// Returns the request ids and the lost versions of the commits of `device` that are reported, and not applied again yet.
    pub fn list_reported(view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<(String, Self)>> {
        let mut commits = Vec::new();
        if !view.may_have_items(REPORTED_WRITES_PREFIX)? {
            return Ok(commits);
        }
        for item in view.list_items(REPORTED_WRITES_PREFIX, None, usize::MAX)? {
            if let Some(ReportedWrites { id, writes, .. }) = system::decode_item(&item, |first, _| first)?
                && id.device == device
                && let Some(record) = get_record(view, &id)?
                && let Some(commit) = record.get_commit()
            {
                let keys = writes.into_iter().map(|write| write.key);
                commits.push((id.request_id, Self(keys.zip(commit.get_write_versions()).collect())));
            }
        }
        Ok(commits)
    }

    /// Stores these versions until the restore hold has ended and the writes of their commits are in the log. `device` has declared
    /// them in the write `declaration`, for writes with the rights `delegation`. `are_deletes` has the kind of each such write.
    pub fn defer(
        self,
        transaction: &mut dyn Transaction,
        (device, declaration): (DeviceId, Version),
        delegation: Option<Delegation>,
        are_deletes: Vec<bool>,
    ) -> Result<()> {
        let is_held = get_awaited_devices(transaction)?.is_some();
        let reapplied_versions = if is_held { FxHashMap::default() } else { map_reapplied_versions(transaction)? };
        let is_due = self.0.iter().any(|(_, version)| reapplied_versions.contains_key(version));
        let allowed_prefixes = delegation.map(|rights| rights.allowed_prefixes.to_vec());
        let deferred = DeferredOverwrites { device, allowed_prefixes, overwrites: self, are_deletes };
        system::write_value(transaction, &format!("{DEFERRED_PREFIX}{declaration}"), &deferred)?;
        if is_due { apply_deferred_overwrites(transaction) } else { Ok(()) }
    }
}

pub(super) fn has_deferred_overwrites(view: &mut dyn ItemView) -> Result<bool> {
    Ok(!view.list_items(DEFERRED_PREFIX, None, 1)?.is_empty())
}

/// Retires the replaced versions whose later writes are still allowed. Call it outside a hold, once the reported writes are
/// applied. Those that the transaction has no room for stay due.
pub(super) fn apply_deferred_overwrites(transaction: &mut dyn Transaction) -> Result<()> {
    if !transaction.has_capacity() || !has_deferred_overwrites(transaction)? {
        return Ok(());
    }
    let (policy, markers) = (get_policy(transaction)?, RuleMarkers::load(transaction)?);
    let reapplied_versions = map_reapplied_versions(transaction)?;
    while transaction.has_capacity()
        && let Some(stored) = transaction.list_items(DEFERRED_PREFIX, None, 1)?.pop()
    {
        let mut replaced = Vec::new();
        if let Some(deferred) = system::decode_item::<DeferredOverwrites>(&stored, |first, _| first)?
            && let Some(principal) = find_current_principal(transaction, deferred.device)?
        {
            let delegation = deferred.allowed_prefixes.map(Delegation::new);
            for ((key, version), is_delete) in deferred.overwrites.0.into_iter().zip(deferred.are_deletes) {
                let item = transaction.get_item(&key)?;
                let write =
                    PreparedWrite { key, value: (!is_delete).then(Default::default), basis: Default::default() };
                // A marker shows that a policy which is replaced by now may have forbidden the write.
                if item.versions.len() > 1
                    && item.versions.iter().all(|live| markers.find_origin(live.version).is_none())
                    && find_write_violation(transaction, &policy, &principal, delegation.as_ref(), &write)?.is_none()
                {
                    let copies = [Some(&version), reapplied_versions.get(&version)];
                    let own = item.versions.iter().filter(|live| live.device == deferred.device);
                    let named = own.filter(|live| copies.contains(&Some(&live.version)));
                    replaced.extend(named.map(|live| (write.key.clone(), live.version)));
                }
            }
        }
        transaction.retire_versions(replaced)?;
        system::delete_value(transaction, &stored.key)?;
    }
    Ok(())
}

/// Returns, for each lost write of a commit, the version under which it was applied again.
fn map_reapplied_versions(view: &mut dyn ItemView) -> Result<FxHashMap<Version, Version>> {
    let mut versions = FxHashMap::default();
    for (_, record) in find_records(view, |_, commit| commit.rewrite_count > 0)? {
        let current = record.get_commit().map(|commit| commit.get_write_versions()).unwrap_or_default();
        for (last, count) in &record.details.earlier_writes.0 {
            versions.extend(last.list_through(*count).into_iter().zip(current.iter().copied()));
        }
    }
    Ok(versions)
}
