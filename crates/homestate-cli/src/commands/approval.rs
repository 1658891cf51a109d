//! `action approvals`, `action approve` and `action deny`.

use anyhow::Result;
use homestate_api::{ActionStatus, ApprovalList, ApproveAction, DenyAction, ListApprovals, PendingApproval};
use homestate_core::contract::{ActionWrite, Verdict};
use serde::Serialize;

use super::{
    action::{ActionName, format_status, set_exit_code},
    pages::Page,
};
use crate::{
    output::{Output, escape_controls},
    target::{DirectoryArgs, Target},
};

#[derive(Serialize)]
struct AnsweredAction {
    #[serde(flatten)]
    status: ActionStatus,
    /// The content to which the answer is bound. `None` if the action no longer waited for an approver.
    approval: Option<PendingApproval>,
}

pub(super) async fn answer_approval(directory: &DirectoryArgs, name: ActionName, verdict: Verdict) -> Result<Output> {
    let target = Target::open_as_approver(directory)?;
    let request_id = name.resolve(&target).await?;
    let approval = find_approval(&target, &request_id).await?;
    let content_hash = approval.as_ref().map(|approval| approval.content_hash.clone());
    let status = match verdict {
        Verdict::Approved => target.call(ApproveAction { request_id, content_hash }).await?,
        Verdict::Denied => target.call(DenyAction { request_id, content_hash }).await?,
    };
    let text = approval.iter().map(ApprovalList::format_entry).chain([format_status(&status)]).collect::<String>();
    let state = status.state;
    Ok(set_exit_code(Output::new(&AnsweredAction { status, approval }, text), state))
}

/// Returns the first match. The gate refuses a `name` that has several.
async fn find_approval(target: &Target, name: &str) -> Result<Option<PendingApproval>> {
    let is_named = |approval: &PendingApproval| {
        approval.request_id == name || format!("{}:{}", approval.device, approval.request_id) == name
    };
    let mut page = None;
    loop {
        let ApprovalList { approvals, next_page } = target.call(ListApprovals { page }).await?;
        match approvals.into_iter().find(is_named) {
            None if next_page.is_some() => page = next_page,
            approval => return Ok(approval),
        }
    }
}

impl Page for ApprovalList {
    type Entry = PendingApproval;
    const ENTRIES_FIELD: &str = "approvals";

    fn take_entries(&mut self) -> Vec<PendingApproval> {
        std::mem::take(&mut self.approvals)
    }

    fn take_next_page(&mut self) -> Option<String> {
        self.next_page.take()
    }

    fn format_entry(approval: &PendingApproval) -> String {
        let PendingApproval { request_id, kind, member, device, .. } = approval;
        let mut lines = vec![format!("{request_id} ({kind}) from {member}, device {device}")];
        let currency = approval.currency.as_deref().unwrap_or_default();
        lines.extend(
            approval
                .spend
                .iter()
                .map(|spend| format!("spends {} minor units of {currency} from {}", spend.amount, spend.budget)),
        );
        lines.extend(approval.group_id.iter().map(|group_id| format!("in group {group_id}")));
        lines.extend(approval.group_actions.iter().map(|action| {
            let currency = action.currency.as_deref().unwrap_or_default();
            let spend = action.spend.as_ref().map(|spend| format!(" for {} minor units of {currency}", spend.amount));
            format!("which commits {}{}", action.kind, spend.unwrap_or_default())
        }));
        lines.extend(approval.payload.iter().map(|payload| format!("payload {}", payload.as_str())));
        lines.extend(approval.writes.iter().map(format_write));
        lines.extend(approval.writes_on_success.iter().map(|write| format!("on success {}", format_write(write))));
        lines.extend((!approval.is_approver).then(|| "waits for another member".to_owned()));
        Vec::from_iter(lines.iter().map(|line| escape_controls(line).to_string())).join("\n  ") + "\n"
    }
}

fn format_write(ActionWrite { key, value }: &ActionWrite) -> String {
    match value {
        Some(value) => format!("sets {key} to {}", String::from_utf8_lossy(value)),
        None => format!("deletes {key}"),
    }
}
