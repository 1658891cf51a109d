//! Converts the cloud service's actions to their stored form and back. It reads only the scopes that are open to the caller.
//!
//! A submission or a response that involves no scope is converted without a read of the household.

use homestate_api::{Action, ActionStatus, CreateScope, GroupStatus, Request, Response, Result, ScopeInfo};
use homestate_core::{
    DeviceId, request,
    scope::{self, Scope, ScopeRecord, Scopes},
    view::ItemView,
};

use super::backend::HouseholdBackend;
use crate::{NodeError, forward::ARRIVAL};

/// Returns the stored form of a `REQUEST_ID` or `DEVICE:REQUEST_ID`.
pub(super) fn resolve_request_id(view: &mut dyn ItemView, name: &str, device: DeviceId) -> Result<String> {
    Ok(Scopes::load(view)?.resolve_recorded_id(view, name, device)?)
}

/// Returns the caller's name of the earlier action whose status answers `request`.
pub(super) fn get_action_name(request: &Request) -> Option<&str> {
    match request {
        Request::GetActionStatus(request) => Some(&request.request_id),
        Request::CancelAction(request) => Some(&request.request_id),
        Request::ReportOutcome(request) => Some(&request.request_id),
        Request::RefundAction(request) => Some(&request.request_id),
        _ => None,
    }
}

fn list_statuses(response: &mut Response) -> &mut [ActionStatus] {
    match response {
        Response::SubmitAction(status)
        | Response::ExplainAction(status)
        | Response::GetActionStatus(status)
        | Response::CancelAction(status)
        | Response::ReportOutcome(status)
        | Response::RefundAction(status) => std::slice::from_mut(status),
        Response::SubmitGroup(GroupStatus { actions, .. }) => actions,
        _ => &mut [],
    }
}

impl HouseholdBackend {
    pub(super) async fn create_scope(&self, CreateScope { name, members }: CreateScope) -> Result<ScopeInfo> {
        let request =
            request::Request::Scope(scope::Request::Create(ScopeRecord::new(ARRIVAL.get().id, &name, &members)?));
        loop {
            self.node.check_archive_available(self.household).await?;
            match self.node.submit_request(self.household, self.principal.clone(), request.clone()).await? {
                request::Response::Scope(scope::Response::KeyStored) => {}
                request::Response::Scope(scope::Response::Created(record)) => {
                    return self.read_view(|view| ScopeInfo::read(view, &record)).await;
                }
                other => return Err(NodeError::from_unexpected(other).into()),
            }
        }
    }

    pub(super) async fn open_scope(&self, name: Option<&str>) -> Result<Scope> {
        match name {
            None => Ok(Scope::default()),
            name => self.read_view(|view| Ok(Scope::open(view, name)?)).await,
        }
    }

    pub(super) async fn load_scopes(&self) -> Result<Scopes> {
        self.read_view(|view| Ok(Scopes::load(view)?)).await
    }

    async fn encode_action(&self, action: Action) -> Result<Action> {
        if action.scope.is_none() && action.depends_on.is_empty() {
            return Ok(Scope::default().encode_action(action)?);
        }
        self.read_view(|view| Ok(Scopes::encode_action(view, action, self.principal.device, |_| false)?)).await
    }

    /// Replaces `name` with its stored form. Returns the readable scopes.
    async fn resolve_action(&self, name: &mut String) -> Result<Scopes> {
        self.read_view(|view| {
            *name = resolve_request_id(view, name, self.principal.device)?;
            Ok(Scopes::load(view)?)
        })
        .await
    }

    /// Converts a request that submits or settles an action. Any other is converted where it reads the household.
    pub(super) async fn encode_request(&self, mut request: Request) -> Result<Request> {
        match &mut request {
            Request::SubmitAction(submit) => {
                submit.action = self.encode_action(std::mem::take(&mut submit.action)).await?
            }
            Request::ExplainAction(explain) => {
                explain.action = self.encode_action(std::mem::take(&mut explain.action)).await?
            }
            Request::SubmitGroup(submit) => {
                let group = &mut submit.group;
                group.group_id = self.open_scope(group.get_scope()?).await?.encode_name("group_id", &group.group_id)?;
                for action in &mut group.actions {
                    *action = self.encode_action(std::mem::take(action)).await?;
                }
            }
            Request::CancelAction(cancel) => _ = self.resolve_action(&mut cancel.request_id).await?,
            Request::ReportOutcome(outcome) => {
                let scopes = self.resolve_action(&mut outcome.request_id).await?;
                outcome.report = scopes.encode_report(&outcome.request_id, outcome.report.clone())?;
            }
            Request::RefundAction(refund) => {
                let scopes = self.resolve_action(&mut refund.request_id).await?;
                refund.refund_id = scopes.encode_refund_id(&refund.request_id, &refund.refund_id)?;
            }
            _ => {}
        }
        Ok(request)
    }

    /// `action_name` is from [`get_action_name`].
    pub(super) async fn decode_response(
        &self,
        mut result: Result<Response>,
        action_name: Option<&str>,
    ) -> Result<Response> {
        if let Err(error) = &mut result
            && error.unread_key.is_some()
        {
            self.read_view(|view| error.add_unread_item(view)).await?;
        }
        let mut response = match result {
            Err(error) if error.has_stored_form() => {
                return Err(error.decode(&self.load_scopes().await.unwrap_or_default()));
            }
            result => result?,
        };
        if list_statuses(&mut response).iter().any(ActionStatus::has_stored_form) {
            let scopes = self.load_scopes().await?;
            for status in list_statuses(&mut response) {
                *status = match action_name {
                    Some(name) => scopes.decode_named_status(status.clone(), name)?,
                    None => scopes.require_status(status.clone())?,
                };
            }
            if let Response::SubmitGroup(group) = &mut response {
                group.group_id = scopes.decode_name(&group.group_id).unwrap_or_default();
            }
        }
        Ok(response)
    }
}
