//! Converts actions at the library's interface. What names no scope is converted without reading the store.

use homestate_core::{
    contract::{Action, ActionGroup, ActionStatus, GroupStatus, Report},
    scope::{Scope, Scopes, has_stored_form},
};

use crate::{Error, Result, Store};

impl Store {
    /// Returns the scopes that this device can read now.
    #[doc(hidden)]
    pub fn load_scopes(&self) -> Result<Scopes> {
        self.read(|transaction| Ok(Scopes::load(transaction)?))
    }

    /// Returns the stored form of `action`.
    #[doc(hidden)]
    pub fn encode_action(&self, action: Action) -> Result<Action> {
        if action.scope.is_none() && action.depends_on.is_empty() {
            return Ok(Scope::default().encode_action(action)?);
        }
        let device = self.get_principal().device;
        self.query_request_ids(|view, is_known| Ok(Scopes::encode_action(view, action, device, is_known)?))
    }

    pub(crate) fn encode_group(&self, group: ActionGroup) -> Result<ActionGroup> {
        let device = self.get_principal().device;
        self.query_request_ids(|view, is_known| Ok(Scopes::encode_group(view, group, device, is_known)?))
    }

    /// Returns the stored forms of the action's name and of its report.
    pub fn encode_report(&self, request_id: &str, report: Report) -> Result<(String, Report)> {
        let name = self.resolve_request_id(request_id)?;
        let report = self.load_scopes()?.encode_report(&name, report)?;
        Ok((name, report))
    }

    /// Returns the caller's form of a stored status, or of the error that took its place.
    pub(crate) fn decode_status(&self, result: Result<ActionStatus>) -> Result<ActionStatus> {
        match result.map_err(|error| self.decode_error(error))? {
            status if status.has_stored_form() => Ok(self.load_scopes()?.require_status(status)?),
            status => Ok(status),
        }
    }

    /// As [`Self::decode_status`], for the action that the caller has named `name`. Its scope may be deleted.
    pub(crate) fn decode_named_status(&self, result: Result<ActionStatus>, name: &str) -> Result<ActionStatus> {
        match result.map_err(|error| self.decode_error(error))? {
            status if status.has_stored_form() => Ok(self.load_scopes()?.decode_named_status(status, name)?),
            status => Ok(status),
        }
    }

    /// As [`Self::decode_status`]. `group_id` is the caller's.
    pub(crate) fn decode_group(&self, group_id: String, result: Result<GroupStatus>) -> Result<GroupStatus> {
        let statuses = result.map_err(|error| self.decode_error(error))?.actions.into_iter();
        Ok(GroupStatus::new(group_id, statuses.map(|status| self.decode_status(Ok(status))).collect::<Result<_>>()?))
    }

    /// Replaces the stored keys and names that `error` quotes.
    pub(crate) fn decode_error(&self, error: Error) -> Error {
        match error {
            Error::Core(error) if has_stored_form(&error.to_string()) => {
                self.load_scopes().unwrap_or_default().decode_error(error).into()
            }
            error => error,
        }
    }
}
