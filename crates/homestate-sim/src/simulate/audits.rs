//! Compares each action's audit with what was submitted, and checks the order of the listing.

use anyhow::{Result, ensure};
use homestate::action::{ActionAudit, ActionState, ActionStatus, ContestedCause, Reason};

use super::{cloud::Cloud, family::APPROVAL_KIND, household::Household};
use crate::fleet::household::parse_action_id;

impl Household {
    pub(super) fn check_audits(&mut self, cloud: &Cloud) -> Result<()> {
        let store = &self.devices[0].store;
        let statuses = store.list_actions()?;
        ensure!(statuses.is_sorted_by_key(|status| std::cmp::Reverse(status.submitted_at_ms)), "{statuses:?}");
        for device in self.devices.iter().filter(|device| !device.store.is_leaf()) {
            for other in device.store.list_actions()?.iter().filter(|other| other.scope.is_none()) {
                let is_same =
                    |status: &&ActionStatus| (status.device, &status.request_id) == (other.device, &other.request_id);
                let status = statuses.iter().find(is_same);
                ensure!(
                    status
                        .is_none_or(|status| (status.contested, status.contested_cause)
                            == (other.contested, other.contested_cause)),
                    "two stores disagree on whether a commit is contested: {status:?} and {other:?}"
                );
            }
        }
        // A summary, a lost verdict or a lost watch leaves less than the submission had.
        let is_complete =
            !cloud.was_restored() && !self.has_lost_device_data() && !self.kinds.contains(super::Kind::Summaries);
        for status in statuses.into_iter().filter(|status| status.scope.is_none()) {
            let audit = store.audit_action(&format!("{}:{}", status.device, status.request_id))?;
            let read_names = self.history.outcomes.get_read_names(parse_action_id(&status.request_id));
            ensure!(
                audit.status == status && is_audit_valid(&audit, read_names, is_complete),
                "the audit contradicts {status:?} or the reads {read_names:?}: {audit:?}"
            );
            self.history.count_event(if status.changes.is_empty() {
                "checked.audit"
            } else {
                "checked.audit_with_authors"
            });
        }
        Ok(())
    }
}

fn is_audit_valid(audit: &ActionAudit, read_names: &[String], is_complete: bool) -> bool {
    let (status, mut names) = (&audit.status, Vec::from_iter(audit.reads.iter().map(|read| &read.key)));
    names.sort();
    // The gate may learn of an action only by its cancellation.
    let has_reads = match audit.has_detail {
        true => names.into_iter().eq(read_names),
        false => !is_complete || status.reason == Some(Reason::Cancelled),
    };
    let needs_approver = audit.kind == APPROVAL_KIND && audit.state == ActionState::Committed;
    has_reads
        && status.changes.iter().all(|change| read_names.iter().any(|name| change.key.starts_with(name)))
        && (!is_complete
            || (audit.approved_by.is_some() || !needs_approver)
                && (audit.denied_by.is_some() || status.reason != Some(Reason::Denied))
                && (!status.changes.is_empty() || status.contested_cause != Some(ContestedCause::Write)))
}
