//! Listing and auditing actions, from the replica and this store's unfinished ones. Neither needs the network.

use homestate_core::contract::{self, ActionAudit, ActionId, ActionList, ActionQuery, ActionStatus};

use super::{
    coordinator::Step,
    entry::Entry,
    kept_payloads::find_payload,
    operations::{find_entry, read_status, resolve_name},
};
use crate::{Result, Store};

impl Store {
    /// Returns this device's held actions and those that the household's log records, newest first. It omits those of
    /// unreadable scopes.
    pub fn list_actions(&self) -> Result<Vec<ActionStatus>> {
        Ok(self.query_actions(&ActionQuery::default())?.actions)
    }

    /// Returns up to `limit` of the actions that follow `after` in the order of [`Self::list_actions`].
    pub fn list_actions_page(&self, after: Option<&ActionId>, limit: usize) -> Result<Vec<ActionStatus>> {
        let last = after.map(|id| self.audit_action(&format!("{}:{}", id.device, id.request_id))).transpose()?;
        let (mut page, mut actions) = (last.map(|audit| audit.status.format_next_page()), Vec::new());
        loop {
            let list = self.query_actions(&ActionQuery {
                limit: Some(limit - actions.len()),
                page,
                ..ActionQuery::default()
            })?;
            actions.extend(list.actions);
            page = list.next_page;
            if page.is_none() || actions.len() == limit {
                return Ok(actions);
            }
        }
    }

    /// Returns a page of those of [`Self::list_actions`] that match `query`. With a `limit`, it also ends at 4 MiB of
    /// results, so only `next_page` tells whether more follow.
    pub fn query_actions(&self, query: &ActionQuery) -> Result<ActionList> {
        self.actions.lock().run_query(self, |step, entries| {
            let unfinished = entries.iter().map(|entry| get_entry_status(step, entry)).collect::<Result<_>>()?;
            Ok(contract::query_actions(step.transaction, query, unfinished)?)
        })
    }

    /// Returns what the action read, its payload, the policy's terms, its member, its approver and its times. `request_id`
    /// is as for [`Self::get_action_status`].
    pub fn audit_action(&self, request_id: &str) -> Result<ActionAudit> {
        self.check_not_erased()?;
        let audit = self.actions.lock().run_query(self, |step, entries| {
            let request_id = resolve_name(step, entries, request_id)?;
            if let Some(entry) = find_entry(entries, &request_id).map(|index| &entries[index]) {
                let status = get_entry_status(step, entry)?;
                return Ok(contract::audit_action(step.transaction, status, Some(&entry.submission), None)?);
            }
            let status = read_status(step, entries, &request_id)?;
            let id = ActionId::new(&status.request_id, status.device);
            let payload = match contract::get_record(step.transaction, &id)? {
                Some(record) if id.device == step.principal.device => {
                    find_payload(step.transaction, &id.request_id, &record.content_hash)?
                }
                _ => None,
            };
            Ok(contract::audit_action(step.transaction, status, None, payload)?)
        });
        audit.map_err(|error| self.decode_error(error))
    }
}

fn get_entry_status(step: &mut Step<'_, '_>, entry: &Entry) -> Result<ActionStatus> {
    let (member, submitted_at_ms) = (Some(step.principal.member.clone()), Some(entry.progress.submitted_at.wall_ms));
    Ok(ActionStatus { member, submitted_at_ms, ..entry.get_status(step.transaction)? })
}
