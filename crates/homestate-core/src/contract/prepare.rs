//! Turns an [`Action`] into the [`Submission`] that a device stores and the gate evaluates.

use super::{
    Action, ActionId, Executor, Extension, Relations, Submission, SyncWaits, get_held_submission, get_record_or_hold,
    is_same_content,
    relations::RelatedWrites,
    write_basis::{UnreadWrite, WriteBases},
};
use crate::{
    DeviceId, Principal, Result,
    delegation::Delegation,
    model::{policy::get_kind_policy, version_1::hash_action},
    token::{BasisOptions, ReadSet},
    view::ItemView,
};

impl Action {
    /// Validates the action and fixes what its writes supersede, as `device` sees them in `view`. They keep every version that
    /// their caller has neither read nor written.
    pub fn prepare(&self, view: &mut dyn ItemView, device: DeviceId) -> Result<Submission> {
        Ok(self.prepare_with(view, device, &BasisOptions::default())?.0)
    }

    /// As [`Self::prepare`], for a `principal` that has no replica, with [`Self::basis_options`].
    pub(super) fn prepare_at_gate(&self, view: &mut dyn ItemView, principal: &Principal) -> Result<Submission> {
        let (submission, unread) = self.prepare_with(view, principal.device, &self.basis_options)?;
        unread.map_or(Ok(()), |unread| unread.refuse(view, principal)).map(|()| submission)
    }

    /// As [`Self::prepare`]. It also returns the write that `options` refuse, unless `view` has a record of the action.
    pub fn prepare_with(
        &self,
        view: &mut dyn ItemView,
        device: DeviceId,
        options: &BasisOptions,
    ) -> Result<(Submission, Option<UnreadWrite>)> {
        if let Some(scope) = &self.scope {
            return Err(crate::Error::InvalidInput(format!("the action of scope {scope:?} is not in its stored form")));
        }
        // The gate has the payload of an action that it prepares itself.
        let policy = if self.executor == Executor::Default || device != DeviceId::CLOUD {
            get_kind_policy(view, &self.kind)?
        } else {
            None
        };
        let mut reads = ReadSet::from_tokens(view, &self.reads)?;
        // The point of a declaration is the start of the log, from which every check would scan.
        for (knowledge, _) in reads.groups.iter_mut().filter(|(_, reads)| reads.iter().all(Delegation::is_declaration))
        {
            *knowledge = view.get_knowledge()?;
        }
        let version_1_hash = self.find_version_1_hash(|| {
            let id = ActionId::new(&self.request_id, device);
            Ok(match get_record_or_hold(view, &id)? {
                Some(record) => Some(record.content_hash),
                None => SyncWaits::load(view)?.find_action(&id).map(|action| action.content_hash),
            })
        })?;
        let mut submission = Submission {
            request_id: self.request_id.clone(),
            content_hash: version_1_hash.map_or_else(|| hash_action(self), Ok)?,
            kind: self.kind.clone(),
            consistency: self.consistency,
            reads,
            accept_conflicts: self.accept_conflicts,
            spend: self.spend.clone(),
            writes: Vec::new(),
            cursor: view.get_knowledge()?.cursor,
            idempotency_key: self.idempotency_key.clone(),
            fresh_from: self.fresh_from.clone(),
            expires_in_s: self.expires_in_s,
            executor: self.executor.resolve(policy.as_ref().and_then(|policy| policy.executor)),
            payload: self.payload.clone(),
            extension: Extension {
                relations: Relations { depends_on: self.depends_on.clone(), group: self.group.as_deref().cloned() },
                writes_on_success: Vec::new(),
                not_before: self.not_before,
                expects_approval: policy.is_some_and(|policy| policy.needs_approval(self.spend.as_ref())),
            },
        };
        let unread = self.prepare_writes(view, device, options, &mut submission)?;
        submission.validate()?;
        submission.validate_total_size()?;
        Ok((submission, unread))
    }

    fn prepare_writes(
        &self,
        view: &mut dyn ItemView,
        device: DeviceId,
        options: &BasisOptions,
        submission: &mut Submission,
    ) -> Result<Option<UnreadWrite>> {
        if self.iter_writes().next().is_none() {
            return Ok(None);
        }
        let id = ActionId::new(&self.request_id, device);
        let is_retry = get_record_or_hold(view, &id)?.is_some();
        let held = if is_retry { get_held_submission(view, &id)? } else { None };
        if let Some(held) = held.filter(|held| is_same_content(&held.content_hash, &submission.content_hash)) {
            (submission.writes, submission.cursor) = (held.writes, held.cursor);
            submission.extension.writes_on_success = held.extension.writes_on_success;
            return Ok(None);
        }
        // Without the first basis, a retry must not overwrite what has arrived since.
        let options =
            if is_retry { &BasisOptions { on_unread: Default::default(), ..options.clone() } } else { options };
        let mut bases = WriteBases::new(device, &self.reads, options);
        bases
            .related_versions
            .extend(RelatedWrites::load(view, device, &submission.extension.relations)?.list_versions());
        submission.writes = bases.prepare_writes(view, &self.writes)?;
        submission.extension.writes_on_success = bases.prepare_writes(view, &self.writes_on_success)?;
        Ok(bases.unread)
    }
}
