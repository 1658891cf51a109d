//! Executes the API's operations at a household's leader.

use std::{ops::ControlFlow, sync::Arc, time::Duration};

use futures::{StreamExt, stream::BoxStream};
use homestate_api::{http::MemoryReservation, *};
use homestate_authority::Authority;
use homestate_core::{
    HouseholdId, Principal, Role, SignIn,
    contract::{self, ActionId, Cause, ContentHash},
    escrow,
    item::{OnUnread, PreparedWrite},
    membership, recovery, request,
    scope::Scopes,
    token::{BasisOptions, ReadToken},
    view::ItemView,
};
use homestate_storage::HouseholdReader;
use tokio::time::{Instant, timeout_at};
use tokio_stream::wrappers::WatchStream;

use super::scopes::{get_action_name, resolve_request_id};
use crate::{
    Node, NodeError,
    admin::{CreateInvite, InviteCreated, issue_invite},
};

/// Enough rounds to expire every held action of a household.
const MAX_DEADLINE_ROUNDS: usize = 10;

#[derive(Clone)]
pub(super) struct HouseholdBackend {
    pub node: Arc<Node>,
    pub household: HouseholdId,
    pub principal: Principal,
    /// Present if `principal` is a signed-in member.
    pub sign_in: Option<Arc<SignIn>>,
    pub reservation: MemoryReservation,
    /// How long a submission or a status request waits for the decision, whatever its body says.
    pub decision_timeout: Option<Duration>,
    /// Those of the large submission for which a status request waits.
    pub content_hashes: Option<Vec<ContentHash>>,
}

impl HouseholdBackend {
    pub(super) async fn read_view<T>(&self, read: impl FnOnce(&mut dyn ItemView) -> Result<T>) -> Result<T> {
        self.read_log(|log| read(log)).await
    }

    /// Every read passes here, so that a member's has its scopes, and fails from its removal on.
    pub(super) async fn read_log<T>(&self, read: impl FnOnce(&mut HouseholdReader<'_>) -> Result<T>) -> Result<T> {
        let query = self.node.query_household(self.household, |reader| {
            if self.sign_in.is_some() {
                membership::sign_in::check_principal(reader, &self.principal)?;
                reader.sign_in = self.sign_in.clone();
            }
            Ok(read(reader))
        });
        query.await?
    }

    async fn invite_device(&self, InviteDevice { expires_in_s }: InviteDevice) -> Result<DeviceInvite> {
        if self.sign_in.as_ref().is_some_and(|sign_in| sign_in.scopes.is_some()) {
            let cause =
                "a token with the claim `scopes` cannot invite a device, which would open all scopes of its member";
            return Err(Error::new(ErrorCode::PermissionDenied, cause));
        }
        self.node.check_archive_available(self.household).await?;
        let request = CreateInvite { member: self.principal.member.clone(), role: self.principal.role, expires_in_s };
        let InviteCreated { invite, expires_at_ms } =
            issue_invite(&self.node, self.household, self.principal.clone(), request, None).await?;
        Ok(DeviceInvite { invite, expires_at_ms })
    }

    async fn submit_writes(&self, write: Write) -> Result<WrittenTransaction> {
        let scope = self.open_scope(write.scope.as_deref()).await?;
        let (id, writes) = write.decode(scope, &rand::random::<[u8; 16]>())?;
        self.node.check_archive_available(self.household).await?;
        let prepare_all = |view: &mut dyn ItemView| {
            // The tokens of a stored write may be from a log that a restore has lost, so its receipt comes first.
            if let Some(id) = &id
                && let Some(versions) = recovery::find_stored_write(view, id, &self.principal)?
            {
                return Ok(ControlFlow::Break(versions));
            }
            let prepared = writes.into_iter().map(|write| prepare_write(view, write, &self.principal));
            Ok(ControlFlow::Continue(prepared.collect::<Result<_>>()?))
        };
        let writes = match self.read_view(prepare_all).await? {
            ControlFlow::Break(versions) => return Ok(WrittenTransaction { versions }),
            ControlFlow::Continue(writes) => writes,
        };
        let request = match id {
            Some(id) => request::Request::WriteOnce(id, writes),
            None => request::Request::Write(writes),
        };
        match self.node.submit_request(self.household, self.principal.clone(), request).await? {
            request::Response::Written(versions) => Ok(WrittenTransaction { versions }),
            other => Err(NodeError::from_unexpected(other).into()),
        }
    }

    async fn send_to_gate(&self, request: contract::Request) -> Result<contract::Response> {
        if !matches!(request, contract::Request::GetStatus { .. } | contract::Request::ListApprovals { .. }) {
            self.node.check_archive_available(self.household).await?;
        }
        // It is not forwarded, because only this node's map has accepted the token.
        match self
            .node
            .submit_at_leader(self.household, self.principal.clone(), request::Request::Contract(request))
            .await?
        {
            request::Response::Contract(response) => Ok(response),
            other => Err(NodeError::from_unexpected(other).into()),
        }
    }

    async fn submit_contract_request(&self, request: contract::Request) -> Result<ActionStatus> {
        match self.send_to_gate(request).await? {
            contract::Response::Status(status) => Ok(*status),
            other => Err(NodeError::from_unexpected(request::Response::Contract(other)).into()),
        }
    }

    async fn submit_group(&self, mut request: SubmitGroup) -> Result<GroupStatus> {
        let deadline = Instant::now() + convert_timeout(request.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let options = build_basis_options(request.overwrite, request.session_reads);
        request.group.actions.iter_mut().for_each(|action| action.basis_options = options.clone());
        let GroupStatus { group_id, actions, .. } = match self
            .send_to_gate(contract::Request::SubmitGroup(request.group))
            .await?
        {
            contract::Response::Group(status) if !status.actions.iter().any(may_be_decided_soon) => return Ok(status),
            contract::Response::Group(status) => status,
            other => return Err(NodeError::from_unexpected(request::Response::Contract(other)).into()),
        };
        // The gate has the content, so the wait needs no memory.
        self.reservation.shrink_to(0);
        self.wait_for_decision(&actions[0].request_id, None, deadline).await?;
        let read_statuses = |view: &mut dyn ItemView| {
            actions
                .iter()
                .map(|action| Ok(contract::get_action_status(view, &action.request_id, self.principal.device)?))
                .collect()
        };
        Ok(GroupStatus::new(group_id, self.read_view(read_statuses).await?))
    }

    /// The gate does not know the token's `scopes`, so a page ends with the last approval that the caller may read.
    async fn list_approvals(&self, request: ListApprovals) -> Result<ApprovalList> {
        let mut after = request.parse_page()?;
        loop {
            let (approvals, has_more) =
                match self.send_to_gate(contract::Request::ListApprovals { after: after.take() }).await? {
                    contract::Response::Approvals { approvals, has_more } => (approvals, has_more),
                    other => return Err(NodeError::from_unexpected(request::Response::Contract(other)).into()),
                };
            let (scopes, mut readable, mut next) = (self.load_scopes().await?, Vec::new(), None);
            for approval in approvals {
                after = Some(ActionId::new(&approval.request_id, approval.device));
                if let Some(approval) = scopes.decode_approval(approval) {
                    readable.push(approval);
                    next.clone_from(&after);
                }
            }
            if !has_more || !readable.is_empty() {
                return Ok(ApprovalList::new(readable, next.filter(|_| has_more)));
            }
        }
    }

    async fn submit_action(&self, request: SubmitAction) -> Result<ActionStatus> {
        let timeout = convert_timeout(request.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let deadline = Instant::now() + self.decision_timeout.unwrap_or(timeout);
        let action =
            Action { basis_options: build_basis_options(request.overwrite, request.session_reads), ..request.action };
        let status = self.submit_contract_request(contract::Request::SubmitAction(action.clone())).await?;
        if !may_be_decided_soon(&status) {
            return Ok(status);
        }
        self.wait_for_decision(&action.request_id, Some(&action.list_content_hashes()?), deadline).await
    }

    /// The gate decides a held action by itself, so this only watches the log. It fails if the record has none of
    /// `content_hashes`, because after a restore a store may report the decision of other content under `request_id`.
    async fn wait_for_decision(
        &self,
        request_id: &str,
        content_hashes: Option<&[ContentHash]>,
        deadline: Instant,
    ) -> Result<ActionStatus> {
        let (id, mut changes) = (ActionId::new(request_id, self.principal.device), self.subscribe().await?);
        let read_status = |view: &mut dyn ItemView| {
            if let Some(hashes) = content_hashes
                && let Some(record) = contract::get_record_or_hold(view, &id)?
                && !hashes.iter().any(|hash| contract::is_same_content(&record.content_hash, hash))
            {
                return Err(id.build_content_error().into());
            }
            Ok(contract::get_action_status(view, request_id, self.principal.device)?)
        };
        loop {
            let status = self.read_view(read_status).await?;
            if status.state != ActionState::Held || timeout_at(deadline, changes.next()).await != Ok(Some(())) {
                return Ok(status);
            }
        }
    }

    /// Makes the log show the expiries and new periods up to now. An inactive household has no timer.
    async fn apply_deadlines(&self) -> Result<()> {
        for _ in 0..MAX_DEADLINE_ROUNDS {
            let check_view = |view: &mut dyn ItemView| {
                Ok(Authority::has_overdue_deadline(view, self.node.get_time_ms(self.household.shard)?)?)
            };
            if !self.read_view(check_view).await? {
                break;
            }
            let request = request::Request::Contract(contract::Request::GetOutbox);
            self.node.submit_request(self.household, Principal::for_cloud(Role::Owner), request).await?;
        }
        Ok(())
    }

    async fn get_action_status(&self, request_id: String) -> Result<ActionStatus> {
        if let Some(timeout) = self.decision_timeout {
            let request_id =
                self.read_view(|view| resolve_request_id(view, &request_id, self.principal.device)).await?;
            return self.wait_for_decision(&request_id, self.content_hashes.as_deref(), Instant::now() + timeout).await;
        }
        let read_status = |view: &mut dyn ItemView| {
            let stored_id = resolve_request_id(view, &request_id, self.principal.device)?;
            Ok((contract::get_action_status(view, &stored_id, self.principal.device).map_err(Error::from), stored_id))
        };
        match self.read_view(read_status).await? {
            (Ok(status), _) if status.state != ActionState::Held => Ok(status),
            (Err(error), _) if error.code != ErrorCode::NotFound => Err(error),
            // The authority expires a held action, and knows whether a store may yet report a missing one.
            (_, request_id) => self.submit_contract_request(contract::Request::GetStatus { request_id }).await,
        }
    }

    async fn execute_request(&self, request: Request) -> Result<Response> {
        if let Request::ShowBudget(_)
        | Request::ListBudgets(_)
        | Request::GetActionStatus(_)
        | Request::ListActions(_)
        | Request::AuditAction(_)
        | Request::ExplainAction(_) = request
        {
            self.apply_deadlines().await?;
        }
        Ok(match self.encode_request(request).await? {
            Request::CreateScope(request) => Response::CreateScope(self.create_scope(request).await?),
            Request::DeleteScope(request) => Response::DeleteScope(self.delete_scope(request).await?),
            Request::Erase(request) => Response::Erase(self.erase_prefix(request).await?),
            Request::Put(put) => Response::Put(Written { version: self.submit_writes(put.into()).await?.versions[0] }),
            Request::Delete(delete) => {
                Response::Delete(Written { version: self.submit_writes(delete.into()).await?.versions[0] })
            }
            Request::Write(write) => Response::Write(self.submit_writes(write).await?),
            Request::Changes(changes) => Response::Changes(self.read_log(|log| list_changes(log, &changes)).await?),
            Request::InviteDevice(request) => Response::InviteDevice(self.invite_device(request).await?),
            Request::SubmitAction(request) => Response::SubmitAction(self.submit_action(request).await?),
            Request::SubmitGroup(request) => Response::SubmitGroup(self.submit_group(request).await?),
            Request::ListApprovals(request) => Response::ListApprovals(self.list_approvals(request).await?),
            Request::GetActionStatus(request) => {
                Response::GetActionStatus(self.get_action_status(request.request_id).await?)
            }
            Request::CancelAction(CancelAction { request_id, .. }) => {
                Response::CancelAction(self.submit_contract_request(contract::Request::Cancel { request_id }).await?)
            }
            Request::ReportOutcome(ReportOutcome { request_id, report, overwrite }) => {
                let request = contract::Request::Report { request_id, report, on_unread: get_unread_rule(overwrite) };
                Response::ReportOutcome(self.submit_contract_request(request).await?)
            }
            Request::RefundAction(RefundAction { request_id, refund_id, amount }) => {
                let request = contract::Request::Refund { request_id, refund_id, amount };
                Response::RefundAction(self.submit_contract_request(request).await?)
            }
            request => self.read_view(|view| execute_read(view, request, &self.principal)).await?,
        })
    }
}

fn may_be_decided_soon(status: &ActionStatus) -> bool {
    status.state == ActionState::Held && status.reason != Some(Reason::Scheduled)
}

/// Logs an error that names a file or a backup location, and removes those from its message.
pub(crate) fn redact_paths(mut error: Error) -> Error {
    let is_path = |word: &str| word.starts_with('/') || word.contains("://");
    let is_node_error = matches!(error.code, ErrorCode::Internal | ErrorCode::Unavailable | ErrorCode::Conflict);
    if is_node_error && error.item.is_none() && error.message.split(' ').any(is_path) {
        tracing::warn!("a request of the service API failed: {error}");
        let words = error.message.split(' ').map(|word| if word.contains('/') { "<path>" } else { word });
        error.message = words.collect::<Vec<_>>().join(" ");
    }
    error
}

impl Backend for HouseholdBackend {
    async fn execute(&self, request: Request) -> Result<Response> {
        let action_name = get_action_name(&request).map(str::to_owned);
        self.decode_response(self.execute_request(request).await, action_name.as_deref()).await.map_err(redact_paths)
    }

    async fn execute_deferred(&self, request: Request) -> Result<(Response, DeferredValues)> {
        let result = match request {
            // A private value cannot be deferred, because its authentication decides what the response says.
            Request::Get(Get { scope: Some(_), .. })
            | Request::List(List { scope: Some(_), .. })
            | Request::Changes(Changes { scope: Some(_), .. }) => {
                return Ok((self.execute(request).await?, DeferredValues::new()));
            }
            Request::Get(get) => self.read_items(false, |log| get_item(log, &get).map(Response::Get)).await,
            Request::List(list) => self.read_items(true, |log| list_items(log, &list).map(Response::List)).await,
            Request::Changes(changes) => {
                self.read_items(true, |log| list_changes(log, &changes).map(Response::Changes)).await
            }
            request => Ok((self.execute(request).await?, DeferredValues::new())),
        };
        result.map_err(redact_paths)
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        Ok(WatchStream::from_changes(self.node.watch_household(self.household).await?).map(drop).boxed())
    }
}

fn execute_read(view: &mut dyn ItemView, request: Request, principal: &Principal) -> Result<Response> {
    Ok(match request {
        Request::Get(request) => Response::Get(get_item(view, &request)?),
        Request::List(request) => Response::List(list_items(view, &request)?),
        Request::ListScopes(_) => Response::ListScopes(list_scopes(view)?),
        Request::ShowPolicy(_) => Response::ShowPolicy(contract::get_policy(view)?),
        Request::ListDevices(_) => Response::ListDevices(list_devices(view)?),
        Request::ShowBudget(ShowBudget { name }) => Response::ShowBudget(escrow::get_budget_status(view, &name, None)?),
        Request::ListBudgets(_) => {
            Response::ListBudgets(BudgetList { budgets: escrow::list_budget_statuses(view, None)? })
        }
        Request::ListActions(query) => {
            let query = homestate_api::ListActions { limit: Some(homestate_api::resolve_limit(query.limit)?), ..query };
            Response::ListActions(contract::query_actions(view, &query, Vec::new())?)
        }
        Request::AuditAction(request) => {
            let stored_id = resolve_request_id(view, &request.request_id, principal.device)?;
            let status = contract::get_action_status(view, &stored_id, principal.device)?;
            Response::AuditAction(contract::audit_action(view, status, None, None)?)
        }
        Request::ExplainAction(ExplainAction { action }) => {
            Response::ExplainAction(explain_action(view, &action, principal)?)
        }
        _ => return Err(Error::new(ErrorCode::NotFound, "a cloud node does not serve this operation")),
    })
}

fn get_unread_rule(overwrite: bool) -> OnUnread {
    if overwrite { OnUnread::Overwrite } else { OnUnread::Refuse }
}

fn build_basis_options(overwrite: bool, session_reads: Vec<ReadToken>) -> BasisOptions {
    BasisOptions { on_unread: get_unread_rule(overwrite), session_reads: session_reads.into() }
}

/// A write that commits between this and the request is not in the basis, so it stays as a conflict.
fn prepare_write(view: &mut dyn ItemView, write: DecodedWrite, principal: &Principal) -> Result<PreparedWrite> {
    let DecodedWrite { key, value, replaces, overwrite } = write;
    let item = view.get_versions(&key)?;
    let basis = match replaces {
        Some(token) => token.get_basis(view, &item)?,
        None => contract::prepare_basis(view, principal, &item, value.is_none(), &get_unread_rule(overwrite).into())?,
    };
    Ok(PreparedWrite { key, value, basis })
}

/// Checks the policy and the reads. An action that passes is held: only its submission is decided.
fn explain_action(view: &mut dyn ItemView, action: &Action, principal: &Principal) -> Result<ActionStatus> {
    let submission = action.prepare(view, principal.device)?;
    let id = ActionId::new(&action.request_id, principal.device);
    Scopes::check_unique_id(view, id.device, &submission, |_| false)?;
    if let Some(record) = contract::get_record_or_hold(view, &id)? {
        id.check_content(&record.content_hash, &submission.content_hash)?;
        return Ok(record.get_status(&id));
    }
    submission.extension.relations.check_dependency_ids(view, principal.device, |_| false)?;
    let needs_approval =
        contract::get_kind_policy(view, &action.kind)?.is_some_and(|terms| terms.needs_approval(action.spend.as_ref()));
    let (state, cause) = match contract::find_refusal(view, principal, &submission)? {
        Some(cause) => (ActionState::Refused, cause),
        None if action.not_before.is_some() => (
            ActionState::Held,
            Cause::new(Reason::Scheduled, "it would be allowed now, and be checked at its not_before"),
        ),
        None if needs_approval => {
            (ActionState::Held, Cause::new(Reason::NeedsApproval, "it would wait for an approver"))
        }
        None => (ActionState::Held, Cause::new(Reason::NeedsGate, "the policy, the reads and the grant allow it now")),
    };
    Ok(ActionStatus::for_submission(&submission, principal.device, state).with_cause(cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_names_no_file_or_location_and_keeps_a_key() {
        let storage_error = NodeError::from_storage("cannot access /var/lib/homestate/1.log: Input/output error");
        let replacement =
            NodeError::Conflict("a restore has replaced this cluster from s3://backups/a; stop it".into());
        for error in [storage_error, replacement] {
            let message = redact_paths(error.into()).message;
            assert!(message.contains(" <path> ") && !message.replace("Input/output", "").contains('/'), "{message}");
        }
        let input_error = Error::invalid_input("the transaction writes key \"a /b\" twice");
        assert_eq!(redact_paths(input_error.clone()), input_error);
    }
}
