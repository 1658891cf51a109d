//! An approver's operations. All need the cloud, so they work on a replica that lacks the action too.

use std::time::Duration;

use homestate_core::{
    self as core,
    contract::{self, ActionId, ActionState, ActionStatus, ApprovalAnswer, PendingApproval, Reason, Verdict},
    escrow::RECALL_TIMEOUT_MS,
    request::{Request, Response},
    scope::Scopes,
};
use tokio::time::Instant;

use super::online::{CONNECT_TIMEOUT, query_actions};
use crate::{Device, Error, Result};

/// After an answer, the gate may still recall escrow shares for the action.
const DECISION_TIMEOUT: Duration = Duration::from_millis(RECALL_TIMEOUT_MS as u64 + 2000);
const DECISION_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Device {
    /// Returns the household's actions that wait for an approver, with their content, by request id.
    pub async fn list_approvals(&self) -> Result<Vec<PendingApproval>> {
        let (mut approvals, mut after) = self.list_approvals_page(None).await?;
        while after.is_some() {
            let (page, next) = self.list_approvals_page(after).await?;
            approvals.extend(page);
            after = next;
        }
        Ok(approvals)
    }

    /// Returns about 4 MiB of [`Self::list_approvals`], and the `after` of the next page, if there is one.
    pub async fn list_approvals_page(
        &self,
        after: Option<ActionId>,
    ) -> Result<(Vec<PendingApproval>, Option<ActionId>)> {
        let (approvals, next) = self.list_stored_approvals(after).await?;
        let scopes = self.load_scopes_of(&approvals).await?;
        Ok((approvals.into_iter().filter_map(|approval| scopes.decode_approval(approval)).collect(), next))
    }

    /// Synchronizes if this device lacks the record or the key of a scope of `approvals`.
    async fn load_scopes_of(&self, approvals: &[PendingApproval]) -> Result<Scopes> {
        let scopes = self.load_scopes()?;
        if approvals.iter().all(|approval| scopes.find_action_scope(&approval.request_id).is_ok()) {
            return Ok(scopes);
        }
        self.sync_without_effects(CONNECT_TIMEOUT).await?;
        self.load_scopes()
    }

    /// Returns the stored form of `name`. This replica may lack the action, so the gate's list comes first.
    async fn resolve_approval(&self, name: &str) -> Result<String> {
        if self.list_scopes()?.is_empty() {
            return Ok(name.to_owned());
        }
        let (mut names, mut after) = (Vec::new(), None);
        loop {
            let (approvals, next) = self.list_stored_approvals(after).await?;
            let scopes = self.load_scopes_of(&approvals).await?;
            for PendingApproval { request_id: stored_id, device, .. } in approvals {
                if scopes.decode_name(&stored_id).is_some_and(|id| id == name || format!("{device}:{id}") == name) {
                    names.push(format!("{device}:{stored_id}"));
                }
            }
            after = next;
            if after.is_none() {
                break;
            }
        }
        if names.len() > 1 {
            return Err(Error::from_invalid_input(format!(
                "several devices have a waiting action with request_id {name:?}; name the submitter, as in {names:?}"
            )));
        }
        let name = name.to_owned();
        query_actions(&self.context, move |store| names.pop().map_or_else(|| store.resolve_request_id(&name), Ok)).await
    }

    async fn list_stored_approvals(&self, after: Option<ActionId>) -> Result<(Vec<PendingApproval>, Option<ActionId>)> {
        match self.send_request(Request::Contract(contract::Request::ListApprovals { after })).await? {
            Response::Contract(contract::Response::Approvals { approvals, has_more }) => {
                let next =
                    approvals.last().filter(|_| has_more).map(|last| ActionId::new(&last.request_id, last.device));
                Ok((approvals, next))
            }
            other => Err(core::Error::Protocol(format!("the authority listed the approvals as {other:?}")).into()),
        }
    }

    /// Approves a held action as this device's member, and returns its status after the gate has checked it again. Call it
    /// only on a person's word, never for the model that submits actions.
    pub async fn approve_action(&self, request_id: &str) -> Result<ActionStatus> {
        self.answer_approval(request_id, Verdict::Approved, None).await
    }

    /// As [`Self::approve_action`], but the action is refused with `denied`.
    pub async fn deny_action(&self, request_id: &str) -> Result<ActionStatus> {
        self.answer_approval(request_id, Verdict::Denied, None).await
    }

    /// Approves or denies an action. It fails if `content_hash` is not its [`PendingApproval::content_hash`].
    pub async fn answer_approval(
        &self,
        request_id: &str,
        verdict: Verdict,
        content_hash: Option<String>,
    ) -> Result<ActionStatus> {
        let answer = async { self.send_answer(&self.resolve_approval(request_id).await?, verdict, content_hash).await };
        self.decode_status(answer.await)
    }

    async fn send_answer(
        &self,
        request_id: &str,
        verdict: Verdict,
        content_hash: Option<String>,
    ) -> Result<ActionStatus> {
        let nonce = self.context.options.random.generate_u64();
        let answer = ApprovalAnswer { request_id: request_id.to_owned(), verdict, content_hash, nonce };
        // The request starts the connection, which clears the error of an earlier one.
        let request = self.request_status(contract::Request::AnswerApproval(answer));
        let (status, _connection) = tokio::join!(biased; request, async { self.hold_connection() });
        let (mut status, deadline) = (status?, Instant::now() + DECISION_TIMEOUT);
        let request = contract::Request::GetStatus { request_id: format!("{}:{}", status.device, status.request_id) };
        // The answer is stored, so a failure from here on only leaves the status outdated.
        while let Ok(current) = self.request_status(request.clone()).await {
            status = current;
            let is_transient = matches!(status.reason, Some(Reason::NeedsApproval | Reason::EscrowRecall));
            if status.state != ActionState::Held || !is_transient || Instant::now() >= deadline {
                break;
            }
            tokio::time::sleep(DECISION_POLL_INTERVAL).await;
        }
        // This store then reports the answer if a cloud restore loses it.
        if let Err(error) = self.sync_without_effects(CONNECT_TIMEOUT).await {
            tracing::warn!(%error, request_id, "the sync after an approver's answer did not finish");
        }
        Ok(status)
    }

    async fn request_status(&self, request: contract::Request) -> Result<ActionStatus> {
        match self.send_request(Request::Contract(request)).await? {
            Response::Contract(contract::Response::Status(status)) => Ok(*status),
            other => Err(core::Error::Protocol(format!("the authority answered with {other:?}, not a status")).into()),
        }
    }
}
