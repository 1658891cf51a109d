//! Merges a rewound device's writes after the fork position into the restored log.
//!
//! The device may have compacted those writes, so no prefix of its upload is causally closed, and
//! the whole upload may not fit in memory or in one entry. A reupload therefore has two phases:
//!
//! 1. [`upload`] stores each batch as a private item. The household works as usual meanwhile, and
//!    the device may disconnect and resume.
//! 2. Once the upload is complete, the authority appends its batches and runs the [`report_merge`], in
//!    rounds of bounded size. These need no device, and a new leader continues them. Until the last
//!    has committed, the authority evaluates no message and sends no part of the log, and
//!    [`system::is_reupload_running`] tells other readers to wait.
//!
//! The [`leaf_merge`] runs in the same way, after a store's batches or on its own.

mod accepted;
mod duplicates;
mod erased_markers;
mod later_rules;
mod later_settings;
mod leaf_merge;
mod leaf_scan;
mod lost_markers;
mod obsolete_siblings;
mod recheck;
mod relaxed_policy;
mod removed_reports;
mod report_merge;
mod skipped;
pub(super) mod upload;

use homestate_core::{
    DeviceId, Error, Position, Principal, Result, Role, Version,
    batch::Batch,
    contract, membership,
    restore::{FormerKnowledge, Input, Reuploads},
    system::{self, PURGE_HORIZON_KEY, REPAIR_HORIZON_KEY, REUPLOAD_KEY},
};
use serde::{Deserialize, Serialize};

use self::{accepted::AcceptedWrites, upload::Upload};
pub(super) use self::{leaf_merge::LeafMerge, report_merge::ReportMerge};
use crate::{ingest, overlay::Overlay, round::Evaluator};

/// A round appends no further batch once it holds this much.
const MAX_ROUND_BYTES: usize = 1 << 20;

/// The durable state of the second phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Reupload {
    /// The cloud's if only the leaf merge runs.
    principal: Principal,
    /// The end of the log that the device shares with this one.
    fork: Position,
    /// The head and the purge horizon before the first batch.
    start_position: Position,
    initial_purge_horizon: Position,
    batch_count: u64,
    appended_batch_count: u64,
}

impl system::SystemValue for Reupload {}

impl Reupload {
    fn load_former_knowledge(&self, overlay: &mut Overlay<'_>) -> Result<Option<FormerKnowledge>> {
        let actors = upload::read_actors(overlay, self.principal.device)?;
        let positioned = actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.positioned_sequence });
        FormerKnowledge::load(overlay, &positioned.collect(), self.start_position)
    }

    /// Whatever their read positions, the writers saw this log only through the fork.
    fn get_purge_horizon(&self) -> Position {
        if self.fork < self.initial_purge_horizon { Position::MAX } else { self.initial_purge_horizon }
    }
}

/// No device holds a private item, so it never has concurrent versions.
fn read_private<T: system::SystemValue>(overlay: &mut Overlay<'_>, key: &str) -> Result<Option<T>> {
    system::read_first_value(overlay, key)
}

fn require_private<T: system::SystemValue>(overlay: &mut Overlay<'_>, key: &str) -> Result<T> {
    read_private(overlay, key)?.ok_or_else(|| Error::Storage(format!("the reupload's item {key:?} is missing")))
}

fn write_private<T: system::SystemValue>(overlay: &mut Overlay<'_>, key: &str, value: &T) -> Result<()> {
    overlay.replace_authority_only_item(key, Some(system::encode_value(value)?))
}

impl Evaluator<'_> {
    /// Starts the second phase. The round evaluates no further message.
    pub(super) fn start_reupload(&mut self, principal: &Principal, upload: Upload) -> Result<()> {
        let restore_id = upload.restore_id;
        let (fork, batch_count) = upload.finish(&mut self.overlay)?;
        obsolete_siblings::record_positioned_writes(&mut self.overlay, principal.device, restore_id, fork)?;
        self.start_merge(principal, fork, batch_count)
    }

    /// Call it at the end of a round, which may have removed the last obstacle to the leaf merge.
    pub(crate) fn check_staged_reports(&mut self) -> Result<()> {
        let recovery = &self.household.recovery;
        if recovery.state.has_missing_report()
            && recovery.merge.is_none()
            && self.household.has_leaf()
            && self.overlay.has_system_writes()
        {
            self.start_leaf_merge()?;
        }
        Ok(())
    }

    /// Starts the leaf merge if it is due, and returns whether so.
    pub(crate) fn start_leaf_merge(&mut self) -> Result<bool> {
        if LeafMerge::plan(&mut self.overlay)?.is_none() {
            return Ok(false);
        }
        self.start_merge(&Principal::for_cloud(Role::Owner), self.overlay.get_head_position(), 0).map(|()| true)
    }

    fn start_merge(&mut self, principal: &Principal, fork: Position, batch_count: u64) -> Result<()> {
        let reupload = Reupload {
            principal: principal.clone(),
            fork,
            start_position: self.overlay.get_head_position(),
            initial_purge_horizon: self.household.marker_rules.purge_horizon,
            batch_count,
            appended_batch_count: 0,
        };
        self.household.recovery.merge = Some(Box::default());
        write_private(&mut self.overlay, REUPLOAD_KEY, &reupload)
    }

    /// Fills the round with the next step of the second phase.
    pub(in crate::recovery) fn continue_reupload(&mut self) -> Result<()> {
        let reupload: Reupload = require_private(&mut self.overlay, REUPLOAD_KEY)?;
        if reupload.appended_batch_count < reupload.batch_count {
            return self.append_uploaded_batches(reupload);
        }
        let progress = self.household.recovery.get_merge();
        let (mut leaf_merge, report_merge) = (progress.leaf_merge.take(), progress.report_merge.take());
        if leaf_merge.is_none() && report_merge.is_none() {
            leaf_merge = LeafMerge::plan(&mut self.overlay)?.map(Box::new);
        }
        if let Some(leaf_merge) = leaf_merge {
            self.household.recovery.get_merge().leaf_merge = self.continue_leaf_merge(leaf_merge)?;
            return Ok(());
        }
        if reupload.principal.device == DeviceId::CLOUD {
            return self.finish_merge();
        }
        if report_merge.is_none()
            && let Some(copies) = skipped::copy_passed_writes(&mut self.overlay, &reupload)?
        {
            let rules =
                self.load_accepted_writes(&reupload)?.build_rules(&mut self.overlay, reupload.get_purge_horizon())?;
            return self.append_uploaded_writes(&reupload, rules, copies).map(drop);
        }
        let mut current = match report_merge {
            Some(current) => current,
            None => Box::new(ReportMerge::start(&mut self.overlay, &reupload, &self.household.recovery.state)?),
        };
        let restore_position = self.household.recovery.state.start_position;
        let is_repaired = current.run_step(&mut self.overlay)?
            && self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
                duplicates::retire_duplicate_writes(overlay, &current, restore_position, reupload.start_position)
            })?
            && upload::delete_batches(&mut self.overlay, reupload.principal.device, reupload.batch_count)?;
        if !is_repaired {
            self.household.recovery.get_merge().report_merge = Some(current);
            return Ok(());
        }
        let removed_devices = membership::list_devices_removed_after(&mut self.overlay, reupload.start_position)?;
        self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            if reupload.batch_count > 0 {
                Reuploads::record_range(overlay, reupload.start_position, reupload.fork)?;
                later_settings::rewrite_later_settings(overlay, restore_position + 1..=reupload.start_position)?;
            }
            let head = overlay.get_head_position();
            if let Some(lost_horizon) = current.get_lost_purge_horizon() {
                // Above the fork, a position of the lost log means nothing in this one.
                let horizon = if lost_horizon > reupload.fork { head } else { lost_horizon };
                system::write_value(overlay, PURGE_HORIZON_KEY, &horizon.max(reupload.initial_purge_horizon))?;
            }
            Ok(())
        })?;
        upload::discard_upload(&mut self.overlay, reupload.principal.device)?;
        self.finish_merge()?;
        upload::discard_uploads(&mut self.overlay, &self.household.marker_rules.removed_devices)?;
        // A device whose removal was lost may have submitted actions since the restore.
        for device in removed_devices {
            self.handle_event(&Principal::for_cloud(Role::Owner), contract::Event::DeviceRemoved(device))?;
        }
        self.apply_restore_input(Input::Upload)?;
        self.contest_actions(current.watches.contested)?;
        self.household.deadline_ms = contract::get_next_deadline_ms(&mut self.overlay)?;
        Ok(())
    }

    fn finish_merge(&mut self) -> Result<()> {
        let horizon = self.overlay.get_head_position() + 1;
        self.overlay
            .run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, REPAIR_HORIZON_KEY, &horizon))?;
        self.overlay.replace_authority_only_item(REUPLOAD_KEY, None)?;
        self.household.reload(&mut self.overlay)?;
        self.household.erasure.finish_report(&mut self.overlay)
    }

    fn load_accepted_writes(&mut self, reupload: &Reupload) -> Result<AcceptedWrites> {
        AcceptedWrites::load(&mut self.overlay, reupload.principal.device, self.household.recovery.state.start_time_ms)
    }

    fn append_uploaded_batches(&mut self, mut reupload: Reupload) -> Result<()> {
        let (accepted, purge_horizon) = (self.load_accepted_writes(&reupload)?, reupload.get_purge_horizon());
        while reupload.appended_batch_count < reupload.batch_count
            && self.upload_bytes < MAX_ROUND_BYTES
            && self.overlay.has_capacity()
        {
            let (device, index) = (reupload.principal.device, reupload.appended_batch_count);
            let batch = upload::read_batch(&mut self.overlay, device, index)?;
            self.upload_bytes += batch.get_encoded_bytes();
            // The batch may hold a later policy.
            self.household.marker_rules.policy.take();
            if let Some(copies) = skipped::build_copies(&mut self.overlay, device, &batch)? {
                let rules = accepted.build_rules(&mut self.overlay, purge_horizon)?;
                if !self.append_uploaded_writes(&reupload, rules, copies)? {
                    break;
                }
            }
            if let Some(prefix) = accepted.find_prefix(&batch)? {
                let rules = accepted.build_prefix_rules(&mut self.overlay, purge_horizon, &prefix)?;
                if !self.append_uploaded_writes(&reupload, rules, prefix)? {
                    break;
                }
            }
            let removed_devices = membership::list_removed_devices(&mut self.overlay)?;
            let positioned_versions = accepted.positioned.clone();
            let rules =
                ingest::MarkerRules { purge_horizon, removed_devices, positioned_versions, ..Default::default() };
            if !self.append_uploaded_writes(&reupload, rules, batch)? {
                break;
            }
            // The recheck may need a value of which the log has only the version.
            if !self.household.recovery.state.is_held()
                && !later_rules::has_rule_after(&mut self.overlay, reupload.fork)?
            {
                upload::delete_batch(&mut self.overlay, device, index)?;
            }
            reupload.appended_batch_count += 1;
        }
        write_private(&mut self.overlay, REUPLOAD_KEY, &reupload)
    }

    /// Appends the writes of `batch` that the log lacks. Returns `false` if their markers have filled the round.
    fn append_uploaded_writes(
        &mut self,
        Reupload { principal, fork, .. }: &Reupload,
        rules: ingest::MarkerRules,
        batch: Batch,
    ) -> Result<bool> {
        let rules = &ingest::MarkerRules { fork: Some(*fork), ..rules };
        let copied_versions = &mut self.household.recovery.get_merge().copied_versions;
        let Some(system_keys) = ingest::ingest_batch(&mut self.overlay, rules, batch, copied_versions)? else {
            return Ok(false);
        };
        // Any other failure would repeat in each round, and block the household for ever.
        if !system_keys.is_empty()
            && let Err(error @ Error::Storage(_)) =
                self.handle_event(principal, contract::Event::SystemWrites(system_keys))
        {
            return Err(error);
        }
        Ok(true)
    }
}
