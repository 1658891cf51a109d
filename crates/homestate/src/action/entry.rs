//! The device's unfinished actions. Each is two local documents: its content, written once, and its progress.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock, Weak},
};

use homestate_core::{
    DeviceId, Position, Version,
    contract::{
        ActionId, ActionRecord, ActionState, ActionStatus, ContentHash, Executor, Submission, get_kind_policy,
        get_record, has_reported_writes, is_same_content,
    },
    escrow::HolderId,
    item::PreparedWrite,
    restore::get_restore_position,
    sync::SendDeadline,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::phase::{EffectPhase, Event, Phase};
use crate::{BootTime, Clock, Result, StoreTransaction, store::integrity::completion::add_lost_record};

pub(super) const CONTENT_PREFIX: &str = "action/content/";
const HELD_PREFIX: &str = "action/held/";
const DECIDED_PREFIX: &str = "action/decided/";
/// Exists if the caller named no executor. It has the action's content hash, because ids are reused.
const DEFAULT_EXECUTOR_PREFIX: &str = "action/default-executor/";
/// Has the [`Shortage`], with the content hash.
const SHORTAGE_PREFIX: &str = "action/shortage/";
const MAX_SENDERS: usize = 8;

/// A moment on this device, from which an age can be computed in any later boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LocalTime {
    pub boot_time: BootTime,
    pub wall_ms: i64,
}

impl LocalTime {
    pub fn read(clock: &dyn Clock) -> Self {
        Self { boot_time: clock.get_boot_time(), wall_ms: clock.get_wall_time_ms() }
    }

    /// Returns the time since `earlier` that the monotonic clock proves.
    pub fn get_minimum_age_ms(self, earlier: Self) -> i64 {
        let age_ms = self.boot_time.get_minimum_elapsed_ms(earlier.boot_time);
        i64::try_from(age_ms).unwrap_or(i64::MAX)
    }

    /// Across a reboot this uses the difference of two wall clock readings, which a constant error
    /// does not affect.
    pub fn estimate_age_ms(self, earlier: Self) -> i64 {
        let is_same_boot = self.boot_time.boot_id == earlier.boot_time.boot_id;
        let wall_age_ms = if is_same_boot { 0 } else { self.wall_ms.saturating_sub(earlier.wall_ms) };
        self.get_minimum_age_ms(earlier).max(wall_age_ms)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub phase: Phase,
    pub submitted_at: LocalTime,
    /// The last reading of the authority's clock before the submission.
    pub not_before_ms: Option<i64>,
    pub expiry_ms: i64,
    /// The nonces of the last processes that sent it, each durable before its request left. `None` once the store was
    /// restored or copied, so that the absence of a start record proves nothing.
    pub senders: Option<Vec<u64>>,
    /// Only an unsent or a sent action has one.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub restriction: Option<SendRestriction>,
    /// The action was sent and may have a webhook, and an answer has proved that no gate has stored any of its requests.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub is_unstored: bool,
    /// A restored store took the submission before its first sync, or its guard lists the commit. No request precedes the download.
    #[serde(deserialize_with = "deserialize_last_field")]
    pub follows_restore: bool,
}

/// Why an action may still be refused without the gate, so that no request may commit it yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum SendRestriction {
    /// It has `on_unavailable: refuse`, and no request has left. See [`super::send_deadlines`].
    Unreleased,
    /// It was unsent when the store was copied. The store of `original` may cancel it offline.
    Inherited { original: HolderId },
}

/// The gate's last answer that it has no room for an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Shortage {
    pub position: Position,
    pub slot_count: usize,
    /// The replica's [`get_restore_position`]. After another restore `position` may be of a lost log.
    pub restore_position: Option<Position>,
}

/// A caller that keeps its identity across restarts.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Submitter {
    /// Any handle of the store, without a [`crate::Caller`].
    Handle,
    Named {
        name_hash: u64,
    },
}

impl Submitter {
    pub fn from_transaction(transaction: &StoreTransaction<'_>) -> Option<Self> {
        let caller = transaction.get_caller();
        if caller.is_handle() {
            Some(Self::Handle)
        } else {
            caller.get_name_hash().map(|name_hash| Self::Named { name_hash })
        }
    }
}

/// The content document. It has the submitter, so that damage cannot separate the two.
#[derive(Deserialize)]
struct Content {
    submission: Submission,
    #[serde(deserialize_with = "deserialize_last_field")]
    submitter: Option<Submitter>,
}

/// The document may end before the field.
pub(super) fn deserialize_last_field<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// Its large fields are boxed, because each step passes over every entry, and moves those behind one that has ended.
pub(super) struct Entry {
    /// Grows in order of submission.
    pub id: u64,
    pub submission: Box<Submission>,
    /// With this hash and the next field, a search of thousands of entries reads none of their strings.
    pub request_id_hash: u64,
    /// The [`build_key_mask`] of the submission's writes.
    pub key_mask: u128,
    /// The caller named no executor.
    pub has_default_executor: bool,
    /// `None` also for an action without writes.
    pub submitter: Option<Submitter>,
    pub progress: Box<Progress>,
    pub encoded_bytes: usize,
    /// The actions' revision before the submission, or 0 if an earlier process submitted it.
    pub revision: u64,
    /// This process submitted it while connected, so it goes ahead of the backlog.
    pub is_live: bool,
    /// The gate holds it without the payload that an approver must see, so the session sends it again.
    pub owes_payload: bool,
    pub shortage: Option<Box<Shortage>>,
    /// `Some(true)` from a wait for the handler's capacity until the gate's answer, and `Some(false)` afterwards.
    pub awaits_capacity: Option<bool>,
    /// Present if it must not be held unsent, until its release is durable.
    pub send_deadline: Option<SendDeadline>,
    /// Is alive while a session awaits the answer to a request for the permit.
    pub permit_request: Weak<()>,
    /// The only session whose requests a gate may have evaluated, or `None` if there is none. It dangles if there are several,
    /// or one of an earlier process.
    pub first_session: Option<Weak<()>>,
    /// Created by the first [`Self::watch_progress`].
    pub progress_changes: OnceLock<watch::Sender<()>>,
}

/// Sets one bit for each key. Two lists of writes share no key if their masks share no bit.
pub(super) fn build_key_mask<'a>(writes: impl Iterator<Item = &'a PreparedWrite>) -> u128 {
    writes.fold(0, |mask, write| mask | 1 << (xxh3_64(write.key.as_bytes()) % u64::from(u128::BITS)))
}

pub(super) fn build_document_name(prefix: &str, id: u64) -> String {
    format!("{prefix}{id:016x}")
}

pub(super) fn parse_document_id(name: &str) -> Option<u64> {
    u64::from_str_radix(name.rsplit('/').next()?, 16).ok()
}

impl Entry {
    /// Returns the entries in order of submission.
    pub fn load_all(transaction: &mut StoreTransaction<'_>) -> Result<Vec<Self>> {
        let mut progresses = BTreeMap::new();
        for prefix in [HELD_PREFIX, DECIDED_PREFIX] {
            let documents = transaction.list_documents::<Progress>(prefix)?.into_iter();
            progresses.extend(documents.filter_map(|(name, progress)| Some((parse_document_id(&name)?, progress))));
        }
        let mut entries = Vec::new();
        for (name, Content { submission, submitter }) in transaction.list_documents(CONTENT_PREFIX)? {
            let entry = match parse_document_id(&name).and_then(|id| progresses.remove_entry(&id)) {
                Some((id, progress)) => Some(Self::new(id, submission, progress)?),
                None => Self::recover_progress(transaction, &name, submission)?,
            };
            entries.extend(entry.map(|entry| Self { submitter, ..entry }));
        }
        for entry in &mut entries {
            let shortage =
                transaction.read_document::<(ContentHash, _)>(&build_document_name(SHORTAGE_PREFIX, entry.id))?;
            entry.shortage =
                shortage.filter(|(hash, _)| *hash == entry.submission.content_hash).map(|(_, shortage)| shortage);
            let name = build_document_name(DEFAULT_EXECUTOR_PREFIX, entry.id);
            entry.has_default_executor = transaction.read_document(&name)? == Some(entry.submission.content_hash);
        }
        // Only damage to the store separates the two documents.
        progresses
            .iter()
            .try_for_each(|(id, progress)| transaction.delete_document(&progress.build_document_name(*id)))?;
        Ok(entries)
    }

    /// Handles the content document `name` whose progress damage has destroyed. It may have the only copy of a commit's
    /// writes. Any other action may have been cancelled, so it is reported as lost.
    fn recover_progress(
        transaction: &mut StoreTransaction<'_>,
        name: &str,
        submission: Submission,
    ) -> Result<Option<Self>> {
        let store = transaction.get_store();
        let record = get_record(transaction, &ActionId::new(&submission.request_id, store.get_principal().device))?;
        if record.is_none() && !submission.writes.is_empty() {
            let keys = Vec::from_iter(submission.writes.iter().map(|write| &write.key));
            add_lost_record(transaction, format!("action {:?} with writes of {keys:?}", submission.request_id))?;
        }
        let commit = record.filter(|record| {
            record.get_commit().is_some() && is_same_content(&record.content_hash, &submission.content_hash)
        });
        let Some((id, record)) = parse_document_id(name).zip(commit) else {
            return transaction.delete_document(name).map(|()| None);
        };
        let progress = Progress {
            phase: Phase::Decided { record, is_replicated: false, effect: EffectPhase::Finished },
            submitted_at: LocalTime::read(store.get_clock()),
            not_before_ms: None,
            expiry_ms: 0,
            senders: None,
            restriction: None,
            is_unstored: false,
            follows_restore: false,
        };
        transaction.write_document(&progress.build_document_name(id), &progress)?;
        Self::new(id, submission, progress).map(Some)
    }

    fn new(id: u64, submission: Submission, progress: Progress) -> Result<Self> {
        let encoded_bytes = postcard::serialize_with_flavor(&submission, postcard::ser_flavors::Size::default())?;
        Ok(Self {
            id,
            request_id_hash: xxh3_64(submission.request_id.as_bytes()),
            key_mask: build_key_mask(submission.iter_writes()),
            submission: submission.into(),
            has_default_executor: false,
            submitter: None,
            first_session: progress.may_be_at_gate().then(Weak::new),
            progress: progress.into(),
            encoded_bytes,
            revision: 0,
            is_live: false,
            owes_payload: false,
            shortage: None,
            awaits_capacity: None,
            send_deadline: None,
            permit_request: Weak::new(),
            progress_changes: OnceLock::new(),
        })
    }

    pub fn insert(
        transaction: &StoreTransaction<'_>,
        id: u64,
        submission: Submission,
        has_default_executor: bool,
        progress: Progress,
    ) -> Result<Self> {
        if has_default_executor {
            transaction.write_document(&build_document_name(DEFAULT_EXECUTOR_PREFIX, id), &submission.content_hash)?;
        }
        transaction.write_document(&build_document_name(CONTENT_PREFIX, id), &submission)?;
        transaction.write_document(&progress.build_document_name(id), &progress)?;
        Ok(Self { has_default_executor, ..Self::new(id, submission, progress)? })
    }

    /// `transaction` is that of the submission.
    pub fn record_submitter(&mut self, transaction: &StoreTransaction<'_>) -> Result<()> {
        self.submitter = Submitter::from_transaction(transaction).filter(|_| self.key_mask != 0);
        if self.submitter.is_some() { self.save_content(transaction) } else { Ok(()) }
    }

    /// Reports whether the caller of `transaction` has submitted the action, and has an identity.
    pub fn is_from_caller(&self, transaction: &StoreTransaction<'_>) -> bool {
        self.submitter.is_some() && self.submitter == Submitter::from_transaction(transaction)
    }

    fn save_content(&self, transaction: &StoreTransaction<'_>) -> Result<()> {
        transaction.write_document(&build_document_name(CONTENT_PREFIX, self.id), &(&self.submission, self.submitter))
    }

    /// Reports whether the replica shows the decision and any writes. Those that a restore has lost follow after its hold.
    pub fn is_applied(&self, transaction: &mut StoreTransaction<'_>) -> Result<bool> {
        let device = transaction.get_store().get_principal().device;
        Ok(self.progress.phase.is_replicated() && !has_reported_writes(transaction, &self.get_action_id(device))?)
    }

    /// Gives a held action whose caller named no executor that of the replica's policy.
    pub fn update_default_executor(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        if !(self.has_default_executor && self.is_held()) {
            return Ok(());
        }
        let executor = get_kind_policy(transaction, &self.submission.kind)?.and_then(|policy| policy.executor);
        let Some(executor) = executor.filter(|executor| *executor != self.submission.executor) else { return Ok(()) };
        self.submission.executor = executor;
        self.save_content(transaction)
    }

    /// Lets the payload leave the device, because the gate's policy needs an approval that this replica's did not.
    pub fn expect_approval(&mut self, transaction: &StoreTransaction<'_>) -> Result<()> {
        if std::mem::replace(&mut self.submission.extension.expects_approval, true) {
            return Ok(());
        }
        self.owes_payload = true;
        self.save_content(transaction)
    }

    /// Drops the writes and the `writes_on_success` whose key `is_erased` accepts.
    pub fn remove_erased_writes(
        &mut self,
        transaction: &StoreTransaction<'_>,
        is_erased: impl Fn(&str) -> bool,
    ) -> Result<()> {
        if !self.submission.iter_writes().any(|write| is_erased(&write.key)) {
            return Ok(());
        }
        self.submission.writes.retain(|write| !is_erased(&write.key));
        self.submission.extension.writes_on_success.retain(|write| !is_erased(&write.key));
        self.save_content(transaction)
    }

    /// Records that the gate lacked `slot_count` slots at `position`.
    pub fn record_shortage(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        position: Position,
        slot_count: usize,
    ) -> Result<()> {
        let shortage = Shortage { position, slot_count, restore_position: get_restore_position(transaction)? };
        self.shortage = Some(shortage.into());
        transaction
            .write_document(&build_document_name(SHORTAGE_PREFIX, self.id), &(self.submission.content_hash, shortage))
    }

    /// Returns the id of its group while that is undecided.
    pub fn get_held_group_id(&self) -> Option<&str> {
        self.submission.get_group().filter(|_| self.is_held()).map(|group| group.group_id.as_str())
    }

    /// Applies `event` to the phase, and saves it if it differs.
    pub fn apply(&mut self, transaction: &StoreTransaction<'_>, event: Event) -> Result<()> {
        self.save(transaction, Progress { phase: self.progress.phase.clone().apply(event), ..(*self.progress).clone() })
    }

    /// Records that the process `nonce` sends a request for the action. Returns whether it is the first.
    pub fn record_send(&mut self, transaction: &StoreTransaction<'_>, nonce: u64) -> Result<bool> {
        let mut progress = Progress {
            phase: self.progress.phase.clone().apply(Event::Send),
            is_unstored: false,
            ..(*self.progress).clone()
        };
        if let Some(senders) = progress.senders.as_mut().filter(|senders| !senders.contains(&nonce)) {
            senders.insert(0, nonce);
            senders.truncate(MAX_SENDERS);
        }
        let is_first = progress != *self.progress;
        self.save(transaction, progress).map(|()| is_first)
    }

    /// Records a request in `session`, and reports whether no other session has had one.
    pub fn record_session(&mut self, session: &Arc<()>) -> bool {
        let is_first = self.first_session.as_ref().is_none_or(|first| first.as_ptr() == Arc::as_ptr(session));
        self.first_session = Some(if is_first { Arc::downgrade(session) } else { Weak::new() });
        is_first
    }

    /// Records that the gate has stored nothing for the requests of `session`, of which none is in flight.
    pub fn record_unstored_requests(&mut self, transaction: &StoreTransaction<'_>, session: &Arc<()>) -> Result<()> {
        let is_first = self.first_session.take_if(|first| first.as_ptr() == Arc::as_ptr(session)).is_some();
        // The actions of a group share one `Attempt`.
        if is_first && (self.submission.executor == Executor::Cloud || self.get_held_group_id().is_some()) {
            self.save(transaction, Progress { is_unstored: true, ..(*self.progress).clone() })?;
        }
        Ok(())
    }

    /// Records that another instance of the store may have sent the action and started its effect. `original` is
    /// [`super::holder::Holder::original_id`]. With `has_lost_commit` the guard lists its commit.
    pub fn record_restore(
        &mut self,
        transaction: &StoreTransaction<'_>,
        original: Option<HolderId>,
        has_lost_commit: bool,
    ) -> Result<()> {
        self.first_session = Some(Weak::new());
        let original = original.filter(|_| !self.progress.may_be_at_gate());
        let restriction =
            self.progress.restriction.or(original.map(|original| SendRestriction::Inherited { original }));
        let phase = self.progress.phase.clone().apply(Event::Send);
        let follows_restore = self.progress.follows_restore || has_lost_commit;
        self.save(
            transaction,
            Progress { phase, senders: None, restriction, is_unstored: false, follows_restore, ..*self.progress },
        )
    }

    /// Records that the gate holds the action, so that no store can cancel it offline any more.
    pub fn record_gate_hold(&mut self, transaction: &StoreTransaction<'_>) -> Result<()> {
        let restriction = self.progress.restriction.filter(|restriction| *restriction == SendRestriction::Unreleased);
        let phase = self.progress.phase.clone().apply(Event::Send);
        self.save(transaction, Progress { phase, restriction, is_unstored: false, ..(*self.progress).clone() })
    }

    pub fn set_restriction(
        &mut self,
        transaction: &StoreTransaction<'_>,
        restriction: Option<SendRestriction>,
    ) -> Result<()> {
        self.save(transaction, Progress { restriction, ..(*self.progress).clone() })
    }

    /// Reports whether the store of `holder` must leave the action to the store from which it was copied.
    pub fn is_inherited_by(&self, holder: HolderId) -> bool {
        matches!(self.progress.restriction, Some(SendRestriction::Inherited { original }) if original != holder)
    }

    pub fn save(&mut self, transaction: &StoreTransaction<'_>, mut progress: Progress) -> Result<()> {
        progress.restriction.take_if(|_| !matches!(progress.phase, Phase::Unsent(_) | Phase::Sent(_)));
        progress.is_unstored &= matches!(progress.phase, Phase::Sent(_));
        if progress.phase.is_held() != self.is_held() {
            transaction.delete_document(&self.progress.build_document_name(self.id))?;
        }
        if progress != *self.progress {
            transaction.write_document(&progress.build_document_name(self.id), &progress)?;
            *self.progress = progress;
            self.progress_changes.get().into_iter().for_each(|changes| changes.send_replace(()));
        }
        Ok(())
    }

    pub fn delete(&self, transaction: &StoreTransaction<'_>) -> Result<()> {
        if self.shortage.is_some() {
            transaction.delete_document(&build_document_name(SHORTAGE_PREFIX, self.id))?;
        }
        transaction.delete_document(&build_document_name(DEFAULT_EXECUTOR_PREFIX, self.id))?;
        transaction.delete_document(&self.progress.build_document_name(self.id))?;
        transaction.delete_document(&build_document_name(CONTENT_PREFIX, self.id))
    }

    /// Returns a receiver that is notified when the progress changes, and closed when the entry is dropped.
    pub fn watch_progress(&self) -> watch::Receiver<()> {
        self.progress_changes.get_or_init(watch::Sender::default).subscribe()
    }

    pub fn is_held(&self) -> bool {
        self.progress.phase.is_held()
    }

    /// Returns the uptime at which the device refuses the action, unless its request has left by then.
    pub fn get_send_deadline_ms(&self) -> Option<u64> {
        let is_submitting = matches!(self.progress.phase, Phase::Unsent(_) | Phase::Sent(_));
        self.send_deadline.as_ref().filter(|_| is_submitting)?.get_pending_uptime_ms()
    }

    pub fn get_action_id(&self, device: DeviceId) -> ActionId {
        ActionId::new(&self.submission.request_id, device)
    }

    /// Returns the replicated record merged with the entry's copy, if the action is decided.
    pub fn get_record(&self, transaction: &mut StoreTransaction<'_>) -> Result<Option<ActionRecord>> {
        let id = self.get_action_id(transaction.get_store().get_principal().device);
        Ok(match (get_record(transaction, &id)?, &self.progress.phase) {
            (Some(replicated), Phase::Decided { record, .. }) => Some(replicated.merge(record.clone())),
            (None, Phase::Decided { record, .. }) => Some(record.clone()),
            (replicated, _) => replicated,
        })
    }

    pub fn get_status(&self, transaction: &mut StoreTransaction<'_>) -> Result<ActionStatus> {
        let device = transaction.get_store().get_principal().device;
        Ok(match (self.get_record(transaction)?, &self.progress.phase) {
            (None, Phase::Unsent(cause) | Phase::Sent(cause) | Phase::Cancelling(cause)) => {
                ActionStatus::for_submission(&self.submission, device, ActionState::Held).with_cause(cause.clone())
            }
            (Some(ref record), _) | (None, &Phase::Decided { ref record, .. }) => {
                record.get_status(&self.get_action_id(device))
            }
        })
    }
}

impl Progress {
    fn may_be_at_gate(&self) -> bool {
        !matches!(self.phase, Phase::Unsent(_)) && !self.is_unstored
    }

    pub fn build_document_name(&self, id: u64) -> String {
        build_document_name(if self.phase.is_held() { HELD_PREFIX } else { DECIDED_PREFIX }, id)
    }
}

pub(crate) fn count_held_actions(transaction: &StoreTransaction<'_>) -> Result<u64> {
    transaction.count_documents(HELD_PREFIX)
}

/// Returns the request ids of the actions whose content the store has.
pub(crate) fn list_stored_request_ids(transaction: &StoreTransaction<'_>) -> Result<BTreeSet<String>> {
    let contents = transaction.list_documents::<Content>(CONTENT_PREFIX)?;
    Ok(contents.into_iter().map(|(_, content)| content.submission.request_id).collect())
}

/// Makes each stored action that supersedes a key of `new_versions` supersede its value too. A repair calls it before the
/// entries are loaded.
pub(crate) fn extend_action_bases(
    transaction: &StoreTransaction<'_>,
    new_versions: &BTreeMap<Version, Version>,
) -> Result<()> {
    for (name, Content { mut submission, submitter }) in transaction.list_documents(CONTENT_PREFIX)? {
        let mut is_changed = false;
        for supersedes in submission.writes.iter_mut().map(|write| &mut write.basis.supersedes) {
            let added = Vec::from_iter(supersedes.iter().filter_map(|version| new_versions.get(version)));
            is_changed |= !added.is_empty();
            supersedes.extend(added);
        }
        if is_changed {
            transaction.write_document(&name, &(submission, submitter))?;
        }
    }
    Ok(())
}
