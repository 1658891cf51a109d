//! Removes members, and decides which removed devices erase their stores.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Error, Principal, Result, Role, enrollment,
    erasure::Response,
    membership,
    scope::{self, ScopeRecord, StoredScopeKey},
    system::{self, SystemKey, SystemValue},
    view::ItemView,
    wire::{CloseReason, Message},
};
use serde::{Deserialize, Serialize};

use super::{
    recovery::discard_uploads,
    round::Evaluator,
    session::{Phase, Session},
};

/// Every replica has it, so a report returns it after a restore.
#[derive(Serialize, Deserialize)]
struct RemovedDevices(Vec<DeviceId>);

impl SystemValue for RemovedDevices {}

/// Reports whether the request `request_id` has removed its member, in this log or in one that a restore has lost.
pub(super) fn has_removed_member(view: &mut dyn ItemView, request_id: u64) -> Result<bool> {
    if !view.get_item(&build_member_removal_key(request_id))?.is_absent() {
        return Ok(true);
    }
    let Some(RemovedDevices(devices)) = system::read_first_value(view, &build_removed_devices_key(request_id))? else {
        return Ok(false);
    };
    // A damaged store may have reported the list without the removals.
    let removed_devices = membership::list_removed_devices(view)?;
    Ok(devices.iter().all(|device| removed_devices.contains(device)))
}

fn build_removed_devices_key(request_id: u64) -> String {
    format!("{}{request_id:016x}", SystemKey::RemovedDevices.get_prefix())
}

fn build_member_removal_key(request_id: u64) -> String {
    format!("{}{request_id:016x}", SystemKey::MemberRemoval.get_prefix())
}

fn build_final_removal_key(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::FinalRemoval.get_prefix())
}

impl Evaluator<'_> {
    /// Removes the devices and the invites of `member`, and takes it out of every audience.
    pub(super) fn remove_member(&mut self, principal: &Principal, id: u64, member: &str) -> Result<Response> {
        let request_key = build_member_removal_key(id);
        if principal.role != Role::Owner {
            return Err(Error::PermissionDenied("only an owner may remove a member".to_owned()));
        }
        if !has_removed_member(&mut self.overlay, id)? {
            let devices = self.run_step(principal, |context| enrollment::remove_member(context, member))?;
            self.overlay.replace_authority_only_item(&request_key, Some(system::encode_value(&true)?))?;
            self.shrink_audiences(member)?;
            self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
                system::write_value(overlay, &build_removed_devices_key(id), &RemovedDevices(devices.clone()))
            })?;
            self.record_removals(&devices)?;
        }
        Ok(if self.household.erasure.has_jobs { Response::Running } else { Response::Erased })
    }

    /// A later member with the same name is in none of them. A key may precede its scope's record, which waits for the archive
    /// or was lost by a restore.
    fn shrink_audiences(&mut self, member: &str) -> Result<()> {
        let overlay = &mut self.overlay;
        let mut ids = BTreeSet::from_iter(scope::list_scopes(overlay)?.iter().map(|record| record.id));
        for item in overlay.list_items(SystemKey::ScopeKey.get_prefix(), None, usize::MAX)? {
            ids.extend(system::decode_item::<StoredScopeKey>(&item, |first, _| first)?.map(|stored| stored.record.id));
        }
        for id in ids {
            let (logged, stored_key) = (scope::get_scope(overlay, id)?, StoredScopeKey::load(overlay, id)?);
            let record = logged.as_ref().or(stored_key.as_ref().map(|stored| &stored.record));
            let Some(mut record) = record.filter(|record| record.members.iter().any(|other| other == member)).cloned()
            else {
                continue;
            };
            record.members.retain(|other| other != member);
            if record.members.is_empty() {
                self.household.erasure.start_scope_deletion(overlay, id)?;
                continue;
            }
            if logged.is_some() {
                overlay.run_transaction(DeviceId::CLOUD, |overlay| {
                    system::write_value(overlay, &ScopeRecord::build_key(id), &record)
                })?;
            }
            if let Some(stored_key) = stored_key {
                let value = system::encode_value(&StoredScopeKey { record, ..stored_key })?;
                overlay.replace_authority_only_item(&StoredScopeKey::build_key(id), Some(value))?;
            }
        }
        Ok(())
    }

    /// Call it after each membership request, with the `devices` that it has removed.
    pub(super) fn record_removals(&mut self, devices: &[DeviceId]) -> Result<()> {
        // The state is that before the request, whose removal may have ended the hold.
        if !self.household.recovery.state.is_held() {
            for key in devices.iter().map(|device| build_final_removal_key(*device)) {
                if self.overlay.get_item(&key)?.is_absent() {
                    self.overlay.replace_authority_only_item(&key, Some(system::encode_value(&true)?))?;
                }
            }
        }
        let removed_devices = membership::list_removed_devices(&mut self.overlay)?;
        discard_uploads(&mut self.overlay, &removed_devices)?;
        self.household.marker_rules.removed_devices = removed_devices;
        self.household.recovery.reload_state(&mut self.overlay)
    }

    /// Closes the session of a removed device. It is told to erase its store only if every restore brings back the removal
    /// and the store's whole log, of which it may otherwise hold the only copy.
    pub(super) fn close_removed_session(&mut self, session: &mut Session) -> Result<()> {
        let device = session.principal.device;
        if session.phase == Phase::Closed || !self.household.marker_rules.removed_devices.contains(&device) {
            return Ok(());
        }
        let removal = self.overlay.get_item(&build_final_removal_key(device))?.versions.pop();
        let (archived_position, restore) = (self.archive_progress.get_position(), &self.household.recovery.state);
        let is_final = match (removal.and_then(|live| live.position), session.opening) {
            (Some(position), Some((cursor, restore_id))) => {
                position.max(cursor.position) <= archived_position
                    && !restore.is_held()
                    && restore_id <= restore.id
                    && self.overlay.contains_cursor(cursor)?
            }
            _ => false,
        };
        if is_final {
            session.push_last_reply(Message::EraseStore);
        }
        session.close(CloseReason::DeviceRemoved);
        Ok(())
    }
}
