//! Executes the API's operations at a household's leader.

use std::sync::Arc;

use futures::{StreamExt, stream::BoxStream};
use homestate_api::*;
use homestate_core::{
    DeviceId, HouseholdId, Principal, Role,
    authority::is_reupload_running,
    contract::{self, ActionId, Cause},
    escrow,
    item::PreparedWrite,
    request,
    view::ItemView,
};
use tokio::time::{Instant, timeout_at};
use tokio_stream::wrappers::WatchStream;

use crate::{Node, NodeError};

const LIST_PART_ITEMS: usize = 32;

#[derive(Clone)]
pub(super) struct HouseholdBackend {
    pub node: Arc<Node>,
    pub household: HouseholdId,
}

fn get_principal() -> Principal {
    Principal::for_cloud(Role::Member)
}

impl HouseholdBackend {
    async fn read_view<T>(&self, read: impl FnOnce(&mut dyn ItemView) -> Result<T>) -> Result<T> {
        self.node.read_household(self.household, |log| Ok(read(log))).await?
    }

    /// Reads the page in parts, each of which holds the household for less time than a commit takes. Like successive
    /// pages, the parts may be from successive snapshots.
    async fn list_in_parts(&self, mut request: List) -> Result<ItemPage> {
        let (limit, mut items, mut value_bytes) = (resolve_limit(request.limit)?, Vec::new(), 0);
        loop {
            request.limit = Some(LIST_PART_ITEMS.min(limit - items.len()));
            let read_part = |view: &mut dyn ItemView| list_items(view, &request);
            // The barrier of the first part covers the later ones, unless a reupload has begun since.
            let read_later_part = || {
                self.node.read_replica(self.household, |log| Ok((!is_reupload_running(log)?).then(|| read_part(log))))
            };
            let part = match (!items.is_empty()).then(read_later_part).transpose()?.flatten() {
                Some(part) => part?,
                None => self.read_view(read_part).await?,
            };
            let versions = part.items.iter().flat_map(|item| &item.versions);
            value_bytes += versions
                .flat_map(|version| [&version.value, &version.value_base64])
                .flatten()
                .map(String::len)
                .sum::<usize>();
            items.extend(part.items);
            if part.next_page.is_none() || items.len() == limit || value_bytes >= MAX_PAGE_VALUE_BYTES {
                return Ok(ItemPage { items, ..part });
            }
            request.page = part.next_page;
            tokio::task::yield_now().await;
        }
    }

    async fn submit_writes(&self, write: Write) -> Result<WrittenTransaction> {
        let (id, writes) = write.decode()?;
        let prepare_all =
            |view: &mut dyn ItemView| writes.into_iter().map(|write| prepare_write(view, write)).collect();
        let writes = self.read_view(prepare_all).await?;
        let request = match id {
            Some(id) => request::Request::WriteOnce(id, writes),
            None => request::Request::Write(writes),
        };
        match self.node.submit_request(self.household, get_principal(), request).await? {
            request::Response::Written(versions) => Ok(WrittenTransaction { versions }),
            other => Err(NodeError::from_unexpected(other).into()),
        }
    }

    async fn submit_contract_request(&self, request: contract::Request) -> Result<ActionStatus> {
        // It is not forwarded, because only this node's map has accepted the token.
        match self.node.submit_at_leader(self.household, get_principal(), request::Request::Contract(request)).await? {
            request::Response::Contract(contract::Response::Status(status)) => Ok(*status),
            other => Err(NodeError::from_unexpected(other).into()),
        }
    }

    async fn submit_action(&self, request: SubmitAction) -> Result<ActionStatus> {
        let deadline = Instant::now() + convert_timeout(request.timeout_s.unwrap_or(DEFAULT_ACTION_TIMEOUT_S))?;
        let request_id = request.action.request_id.clone();
        let mut status = self.submit_contract_request(contract::Request::SubmitAction(request.action)).await?;
        if status.state != ActionState::Held {
            return Ok(status);
        }
        // The gate decides a held action by itself, so this only watches the log.
        let mut changes = self.subscribe().await?;
        loop {
            status = self.read_status(&request_id).await?;
            if status.state != ActionState::Held || timeout_at(deadline, changes.next()).await != Ok(Some(())) {
                return Ok(status);
            }
        }
    }

    async fn read_status(&self, request_id: &str) -> Result<ActionStatus> {
        self.read_view(|view| Ok(contract::get_action_status(view, request_id, DeviceId::CLOUD)?)).await
    }
}

impl Backend for HouseholdBackend {
    async fn execute(&self, request: Request) -> Result<Response> {
        let contract_request = match request {
            Request::Put(put) => {
                return Ok(Written { version: self.submit_writes(put.into()).await?.versions[0] }.into());
            }
            Request::Delete(delete) => {
                return Ok(Written { version: self.submit_writes(delete.into()).await?.versions[0] }.into());
            }
            Request::List(list) => return Ok(self.list_in_parts(list).await?.into()),
            Request::Changes(request) => {
                return Ok(self
                    .node
                    .read_household(self.household, |log| Ok(list_changes(log, &request)))
                    .await??
                    .into());
            }
            Request::Write(write) => return Ok(self.submit_writes(write).await?.into()),
            Request::SubmitAction(request) => return Ok(self.submit_action(request).await?.into()),
            Request::GetActionStatus(GetActionStatus { request_id }) => match self.read_status(&request_id).await {
                Ok(status) if status.state != ActionState::Held => return Ok(status.into()),
                Err(error) if error.code != ErrorCode::NotFound => return Err(error),
                // The authority expires a held action, and knows whether a store may yet report a missing one.
                _ => contract::Request::GetStatus { request_id },
            },
            Request::CancelAction(CancelAction { request_id }) => contract::Request::Cancel { request_id },
            Request::ReportOutcome(ReportOutcome { request_id, report }) => {
                contract::Request::Report { request_id, report }
            }
            Request::RefundAction(RefundAction { request_id, refund_id, amount }) => {
                contract::Request::Refund { request_id, refund_id, amount }
            }
            request => return self.read_view(|view| execute_service_read(view, request)).await,
        };
        Ok(self.submit_contract_request(contract_request).await?.into())
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        Ok(WatchStream::from_changes(self.node.watch_household(self.household).await?).map(drop).boxed())
    }
}

fn execute_service_read(view: &mut dyn ItemView, request: Request) -> Result<Response> {
    Ok(match request {
        Request::ShowBudget(ShowBudget { name }) => escrow::get_budget_status(view, &name, None)?.into(),
        Request::ListBudgets(_) => BudgetList { budgets: escrow::list_budget_statuses(view, None)? }.into(),
        Request::ListActions(request) => {
            request.read_page(|after, limit| Ok(contract::list_actions(view, after, limit)?))?.into()
        }
        Request::ExplainAction(ExplainAction { action }) => explain_action(view, &action)?.into(),
        request => execute_read(view, &request)?,
    })
}

fn prepare_write(
    view: &mut dyn ItemView,
    DecodedWrite { key, value, replaces }: DecodedWrite,
) -> Result<PreparedWrite> {
    let item = view.get_item(&key)?;
    let basis = match replaces {
        Some(token) => token.get_basis(view, &item)?,
        None => view.get_implicit_basis(&item, DeviceId::CLOUD)?,
    };
    Ok(PreparedWrite { key, value, basis })
}

/// Checks the policy and the reads. An action that passes is held: only its submission is decided.
fn explain_action(view: &mut dyn ItemView, action: &Action) -> Result<ActionStatus> {
    let submission = action.prepare(view, DeviceId::CLOUD)?;
    let id = ActionId::new(&action.request_id, DeviceId::CLOUD);
    if let Some(record) = contract::get_record_or_hold(view, &id)? {
        id.check_content(&record.content_hash, &submission.content_hash)?;
        return Ok(record.get_status(&id));
    }
    let (state, cause) = match contract::find_refusal(view, &get_principal(), &submission)? {
        Some(cause) => (ActionState::Refused, cause),
        None => (ActionState::Held, Cause::new(Reason::NeedsGate, "the policy, the reads and the grant allow it now")),
    };
    Ok(ActionStatus::for_submission(&submission, DeviceId::CLOUD, state).with_cause(cause))
}
