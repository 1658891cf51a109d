//! Evaluates the requests and inputs of a [cloud restore](crate::restore), and raises the contract events that follow.

use crate::{
    DeviceId, Error, Principal, Result, Role, Version,
    contract::{self, Cause, Event},
    membership,
    request::{self, Context},
    restore::{
        Input, RESTORE_KEY, Request, RestoreId, RestoreSource, get_awaited_devices, get_hold_cause, get_restore_id,
        get_state,
    },
    system,
    view::ItemView,
};

const HOLD_ERROR_START: &str = "until the hold after a cloud restore ends";

/// As [`get_awaited_devices`], also for a hold of format version 1 that no authority has converted yet.
pub fn inspect_hold(view: &mut dyn ItemView) -> Result<Option<Vec<DeviceId>>> {
    if get_restore_id(view)? != RestoreId::default() {
        return get_awaited_devices(view);
    }
    let hold = contract::get_version_1_restore_hold(view)?;
    Ok(hold.map(|(awaited, _)| Vec::from_iter(awaited)).filter(|devices| !devices.is_empty()))
}

pub fn handle_request(context: &mut Context<'_>, request: Request) -> Result<()> {
    let (device, role) = (context.principal.device, context.principal.role);
    match request {
        Request::Report { id, holder } => apply_input(context, Input::Report { id, device, holder }),
        Request::OverrideHold if device == DeviceId::CLOUD && role == Role::Owner => {
            apply_input(context, Input::Override)
        }
        Request::OverrideHold => {
            Err(Error::PermissionDenied("only the operator may override the restore hold".to_owned()))
        }
    }
}

/// Fails if the household is held, and a missing report may change the answer to `request`: it may contain the removal of
/// the requesting owner, the write or the action that the request names, or that action's outcome or refunds.
pub fn check_request(context: &mut Context<'_>, request: &request::Request) -> Result<()> {
    use contract::Request::{AnswerApproval, Cancel, GetStatus, Refund, Report, SetPolicy};
    use request::Request::{Contract, Membership, WriteOnce};
    let (view, device) = (&mut *context.transaction, context.principal.device);
    let Some(cause) = get_hold_cause(view)? else { return Ok(()) };
    let restriction = match request {
        Membership(_) | Contract(SetPolicy(_)) if device != DeviceId::CLOUD => {
            "only the operator may change membership or policy"
        }
        request::Request::Scope(crate::scope::Request::Create(_)) => "a scope with this name may be missing",
        request::Request::Erasure(_) => "nothing can be erased, because a store may yet bring it back",
        Contract(AnswerApproval(_)) => "the action's decision may be missing",
        Contract(Refund { .. } | Report { .. }) => "the action's decision, outcome or refunds may be missing",
        Contract(request @ (Cancel { request_id } | GetStatus { request_id })) => {
            match contract::resolve_action(view, request_id, device) {
                Ok((id, _)) if id.device == device || matches!(request, GetStatus { .. }) => return Ok(()),
                Ok(_) | Err(Error::NotFound(_)) => "the action may be missing",
                Err(error) => return Err(error),
            }
        }
        WriteOnce(id, _) if !context.principal.has_store() => {
            return find_stored_write(view, id, context.principal).map(drop);
        }
        _ => return Ok(()),
    };
    Err(build_hold_error(context.principal, restriction, &cause))
}

/// Returns the versions of the write `id` of a `principal` without a store, if it is stored. Fails if only an awaited store may have it.
pub fn find_stored_write(
    view: &mut dyn ItemView,
    id: &contract::WriteId,
    principal: &Principal,
) -> Result<Option<Vec<Version>>> {
    let versions = id.find_versions(view, principal.device)?;
    match get_hold_cause(view)?.filter(|_| versions.is_none()) {
        Some(cause) => Err(build_hold_error(principal, "a write with this request_id may be missing", &cause)),
        None => Ok(versions),
    }
}

/// Converts the `error` of a request that an earlier session had sent. The hold refuses it without a search for that copy.
pub fn convert_repetition_error(error: Error) -> Error {
    match error {
        Error::PermissionDenied(message) if message.starts_with(HOLD_ERROR_START) => {
            Error::Unavailable(format!("{message}; the request was sent before, and may have taken effect"))
        }
        error => error,
    }
}

fn build_hold_error(principal: &Principal, restriction: &str, cause: &Cause) -> Error {
    let message = format!("{HOLD_ERROR_START}, {restriction}; {}", cause.detail);
    if principal.has_store() { Error::PermissionDenied(message) } else { Error::Unavailable(message) }
}

/// Stores the state that follows `input`, and raises the contract events of the transition.
pub fn apply_input(context: &mut Context<'_>, input: Input) -> Result<()> {
    let previous = get_state(context.transaction)?;
    let is_beginning = matches!(input, Input::Begin { .. });
    if previous.id == RestoreId::default() && !is_beginning {
        return Ok(());
    }
    if let Input::Begin { id, source: RestoreSource::Snapshot, position, now_ms, .. } = input {
        contract::record_log_gap(context.transaction, id, position, now_ms)?;
    }
    let is_upload = input == Input::Upload;
    let is_report = matches!(input, Input::Report { .. });
    let next = previous.clone().apply(input, &membership::list_devices(context.transaction)?);
    let next = next.mark_leaves(&crate::leaf::read_leaves(context.transaction)?.0);
    if next != previous {
        system::write_value(context.transaction, RESTORE_KEY, &next)?;
    }
    if is_beginning || (next.is_held() && !previous.is_held()) {
        contract::handle_event(context, Event::RestoreBegan)?;
    }
    match (previous.is_held() || is_beginning, next.is_held()) {
        (true, false) => contract::handle_event(context, Event::RestoreEnded),
        (false, false) if is_upload || (is_report && next != previous) => {
            contract::handle_event(context, Event::LateReport)
        }
        _ => Ok(()),
    }
}
