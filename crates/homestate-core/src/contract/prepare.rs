//! Turns an [`Action`] into the [`Submission`] that a device stores and the gate evaluates.

use super::{
    Action, ActionId, Executor, Extension, Relations, Submission, SyncWaits, get_record_or_hold,
    write_basis::prepare_writes,
};
use crate::{
    DeviceId, Result,
    delegation::Delegation,
    model::{policy::get_kind_policy, version_1::hash_action},
    token::ReadSet,
    view::ItemView,
};

impl Action {
    /// Validates the action and fixes what its writes supersede, as `device` sees them in `view`.
    pub fn prepare(&self, view: &mut dyn ItemView, device: DeviceId) -> Result<Submission> {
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
        let submission = Submission {
            request_id: self.request_id.clone(),
            content_hash: version_1_hash.map_or_else(|| hash_action(self), Ok)?,
            kind: self.kind.clone(),
            consistency: self.consistency,
            reads,
            accept_conflicts: self.accept_conflicts,
            spend: self.spend.clone(),
            writes: prepare_writes(view, device, &self.writes, &self.reads)?,
            cursor: view.get_knowledge()?.cursor,
            idempotency_key: self.idempotency_key.clone(),
            fresh_from: self.fresh_from.clone(),
            expires_in_s: self.expires_in_s,
            executor: self.executor.resolve(policy.as_ref().and_then(|policy| policy.executor)),
            payload: self.payload.clone(),
            extension: Extension {
                relations: Relations { depends_on: self.depends_on.clone(), group: self.group.as_deref().cloned() },
                writes_on_success: prepare_writes(view, device, &self.writes_on_success, &self.reads)?,
                not_before: self.not_before,
                expects_approval: policy.is_some_and(|policy| policy.needs_approval(self.spend.as_ref())),
            },
        };
        submission.validate()?;
        submission.validate_total_size()?;
        Ok(submission)
    }
}
