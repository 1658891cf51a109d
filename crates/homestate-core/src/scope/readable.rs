//! The scopes that one reader may read, for what spans scopes: request ids, statuses and messages.

use super::{
    DeletedForms, Scope, ScopeId, ScopeRecord, list_scopes,
    request_ids::{check_unidentified_commits, find_deleted_id},
};
use crate::{
    DeviceId, Error, Principal, Result,
    model::{
        Action, ActionAudit, ActionGroup, ActionId, ActionStatus, AuditedRead, KeyChange, PendingApproval, Submission,
        get_record_or_hold, record::build_unknown_action_error, resolve_action,
    },
    scope_id::{KEY_MARKER, NAME_MARKER},
    view::ItemView,
};

/// How `{:?}` shows the markers, which messages use for keys and names.
const ESCAPED_MARKERS: [(&str, &str); 2] = [("\\u{1}", KEY_MARKER), ("\\u{2}", NAME_MARKER)];
const UNREADABLE_TEXT: &str = "(private)";

/// Reports whether `message` may quote a stored key or name of a named scope.
pub fn has_stored_form(message: &str) -> bool {
    ESCAPED_MARKERS.iter().any(|(escaped, _)| message.contains(escaped))
}

impl ActionStatus {
    /// Reports whether [`Scopes::decode_status`] could change the status.
    pub fn has_stored_form(&self) -> bool {
        self.request_id.starts_with(NAME_MARKER)
            || self.changed_keys.iter().any(|key| key.starts_with(KEY_MARKER))
            || self.changes.iter().any(|change| change.key.starts_with(KEY_MARKER))
            || self.detail.as_deref().is_some_and(has_stored_form)
    }
}

impl ActionGroup {
    /// Returns the scope's name, or fails if the actions have several.
    pub fn get_scope(&self) -> Result<Option<&str>> {
        let name = self.actions.first().and_then(|action| action.scope.as_deref());
        match self.actions.iter().all(|action| action.scope.as_deref() == name) {
            true => Ok(name),
            false => Err(Error::InvalidInput(format!("the actions of group {:?} have several scopes", self.group_id))),
        }
    }
}

/// The named scopes that a device, or else the cloud service, can read now.
#[derive(Clone, Debug, Default)]
pub struct Scopes(Vec<(String, Scope)>);

impl Scopes {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let records = list_scopes(view)?;
        Self::load_records(view, records)
    }

    /// As [`Self::load`], among `records`.
    pub fn load_records(view: &mut dyn ItemView, mut records: Vec<ScopeRecord>) -> Result<Self> {
        records.retain(|record| record.is_open_to(view));
        Self::load_unchecked(view, records)
    }

    /// The caller has checked the audiences of `records`.
    fn load_unchecked(view: &mut dyn ItemView, records: Vec<ScopeRecord>) -> Result<Self> {
        let mut scopes = Vec::new();
        for record in records {
            scopes.extend(Scope::load(view, record.id)?.map(|scope| (record.name, scope)));
        }
        Ok(Self(scopes))
    }

    /// Returns the scope `id`, or the default scope for `None`.
    pub fn find_scope(&self, id: Option<ScopeId>) -> Option<Scope> {
        let find = |_| self.0.iter().map(|(_, scope)| *scope).find(|scope| scope.id == id);
        id.map_or(Some(Scope::default()), find)
    }

    fn find_name(&self, id: Option<ScopeId>) -> Option<String> {
        self.0.iter().find(|(_, scope)| scope.id == id).map(|(name, _)| name.clone())
    }

    /// Returns the scope of a stored `REQUEST_ID` or `DEVICE:REQUEST_ID`, and that request id.
    pub fn find_action_scope<'a>(&self, name: &'a str) -> Result<(Scope, &'a str)> {
        let stored_id = &name[name.find(NAME_MARKER).unwrap_or(0)..];
        let scope = self.find_scope(ScopeId::from_name(stored_id));
        Ok((scope.ok_or_else(|| build_unknown_action_error(name))?, stored_id))
    }

    pub fn decode_key(&self, stored: &str) -> Option<String> {
        self.find_scope(ScopeId::from_key(stored))?.decode_key(stored)
    }

    /// As [`Self::decode_key`], with the name of the key's scope first.
    pub fn decode_scoped_key(&self, stored: &str) -> Option<(Option<String>, String)> {
        Some((self.find_name(ScopeId::from_key(stored)), self.decode_key(stored)?))
    }

    pub fn decode_name(&self, stored: &str) -> Option<String> {
        self.find_scope(ScopeId::from_name(stored))?.decode_name(stored)
    }

    /// Returns the stored forms of `request_id` in the default scope and in each other.
    fn iter_forms(&self, request_id: &str) -> impl Iterator<Item = String> {
        let named = self.0.iter().filter_map(move |(_, scope)| scope.encode_name("request_id", request_id).ok());
        std::iter::once(request_id.to_owned()).chain(named)
    }

    /// Returns the stored form of the `REQUEST_ID` or `DEVICE:REQUEST_ID` by which `device` names an action: its own, or else
    /// the only one. `find_submitter` looks a stored form up. A `name` that is unknown or already stored stays as it is.
    pub fn resolve_request_id<E: From<Error>>(
        &self,
        name: &str,
        device: DeviceId,
        deleted: &DeletedForms,
        mut find_submitter: impl FnMut(&str) -> Result<Option<DeviceId>, E>,
    ) -> Result<String, E> {
        if deleted.is_empty() {
            self.find_action_scope(name)?;
        }
        if (self.0.is_empty() && deleted.is_empty()) || name.contains(NAME_MARKER) {
            return Ok(name.to_owned());
        }
        let mut others = Vec::new();
        for form in self.iter_forms(name).chain(deleted.iter_forms(name)) {
            match find_submitter(&form)? {
                Some(submitter) if submitter == device => return Ok(form),
                submitter => others.extend(submitter.map(|_| form)),
            }
        }
        if let Some((prefix, request_id)) = name.split_once(':').filter(|_| others.is_empty())
            && prefix.parse::<DeviceId>().is_ok()
        {
            let forms = self.iter_forms(request_id).skip(1).chain(deleted.iter_forms(request_id));
            for form in forms.map(|form| format!("{prefix}:{form}")) {
                others.extend(find_submitter(&form)?.map(|_| form));
            }
        }
        if others.len() > 1 {
            let message = format!("several other devices have an action with request_id {name:?}; pass DEVICE:{name}");
            return Err(Error::InvalidInput(message).into());
        }
        Ok(others.pop().unwrap_or_else(|| name.to_owned()))
    }

    /// As [`Self::resolve_request_id`], among the records of `view`.
    pub fn resolve_recorded_id(&self, view: &mut dyn ItemView, name: &str, device: DeviceId) -> Result<String> {
        let deleted = DeletedForms::load(view, name, device)?;
        self.resolve_request_id(name, device, &deleted, |form| {
            Self::convert_lookup(resolve_action(view, form, device).map(|(id, _)| id.device))
        })
    }

    /// Converts the result of a lookup for [`Self::resolve_request_id`]. A form that is ambiguous counts as another device's.
    pub fn convert_lookup(submitter: Result<DeviceId>) -> Result<Option<DeviceId>> {
        match submitter {
            Ok(submitter) => Ok(Some(submitter)),
            Err(Error::NotFound(_)) => Ok(None),
            Err(Error::InvalidInput(_)) => Ok(Some(DeviceId::PRIVATE)),
            Err(error) => Err(error),
        }
    }

    /// Returns the stored form of `id`: the first that has a record or that `is_known` accepts, or else that of a deleted scope
    /// or the default one.
    pub fn find_stored_id(
        &self,
        view: &mut dyn ItemView,
        id: &ActionId,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<ActionId> {
        for form in self.iter_forms(&id.request_id).map(|form| ActionId::new(&form, id.device)) {
            if is_known(&form.request_id) || get_record_or_hold(view, &form)?.is_some() {
                return Ok(form);
            }
        }
        Ok(find_deleted_id(view, id)?.unwrap_or_else(|| id.clone()))
    }

    /// Fails if `device` has used the request id of `submission` in another scope, even a deleted one. `is_known` reports the
    /// stored ids that it has used and that `view` does not record.
    pub fn check_unique_id(
        view: &mut dyn ItemView,
        device: DeviceId,
        submission: &Submission,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<()> {
        Self::load(view)?.check_other_forms(view, device, submission, is_known)
    }

    /// Returns the stored forms that the request id of the stored `id` has in the other readable scopes and in the deleted
    /// shared ones. That of a deleted private scope needs its key.
    pub fn list_other_forms(view: &mut dyn ItemView, id: &ActionId) -> Result<Vec<ActionId>> {
        let mut scopes = Self::load(view)?;
        let Some(request_id) = scopes.decode_name(&id.request_id) else { return Ok(Vec::new()) };
        let deleted = crate::erasure::list_deleted_scopes(view)?.into_iter();
        scopes.0.extend(deleted.filter_map(|deleted| Some((String::new(), Scope::new(deleted.id, None)?))));
        let forms = scopes.iter_forms(&request_id).filter(|form| *form != id.request_id);
        Ok(forms.map(|form| ActionId::new(&form, id.device)).collect())
    }

    /// As [`Self::check_unique_id`], at the authority. A signed-in `submitter` has other scopes than the cloud service.
    pub fn check_submitted_id(view: &mut dyn ItemView, submitter: &Principal, submission: &Submission) -> Result<()> {
        let records = list_scopes(view)?.into_iter().filter(|record| record.includes_principal(submitter)).collect();
        Self::load_unchecked(view, records)?.check_other_forms(view, submitter.device, submission, |_| false)
    }

    fn check_other_forms(
        &self,
        view: &mut dyn ItemView,
        device: DeviceId,
        submission: &Submission,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let id = &ActionId::new(&submission.request_id, device);
        let Some(request_id) = self.decode_name(&id.request_id) else { return Ok(()) };
        let caller_id = ActionId::new(&request_id, id.device);
        for form in self.iter_forms(&request_id).filter(|form| *form != id.request_id) {
            let record = get_record_or_hold(view, &ActionId::new(&form, id.device))?;
            if is_known(&form) || record.is_some() {
                return Err(caller_id.build_reuse_error("with other content", record.as_ref()));
            }
        }
        let result = match find_deleted_id(view, &caller_id)? {
            Some(deleted) => {
                Err(caller_id.build_reuse_error("of a deleted scope", get_record_or_hold(view, &deleted)?.as_ref()))
            }
            None => check_unidentified_commits(view, &caller_id, submission),
        };
        match result {
            // Before 0.5.0 the request id may have been used again.
            Err(Error::InvalidInput(_)) if is_known(&id.request_id) || get_record_or_hold(view, id)?.is_some() => {
                Ok(())
            }
            result => result,
        }
    }

    /// Returns the stored form of an action of `device`. `is_known` is that of [`Self::check_unique_id`].
    pub fn encode_action(
        view: &mut dyn ItemView,
        mut action: Action,
        device: DeviceId,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<Action> {
        let scopes = Self::load(view)?;
        for dependency in &mut action.depends_on {
            let id = ActionId::new(&Scope::default().encode_name("an id in depends_on", dependency)?, device);
            *dependency = scopes.find_stored_id(view, &id, &is_known)?.request_id;
        }
        Scope::open(view, action.scope.as_deref())?.encode_action(action)
    }

    /// As [`Self::encode_action`].
    pub fn encode_group(
        view: &mut dyn ItemView,
        group: ActionGroup,
        device: DeviceId,
        is_known: impl Fn(&str) -> bool,
    ) -> Result<ActionGroup> {
        let group_id = Scope::open(view, group.get_scope()?)?.encode_name("group_id", &group.group_id)?;
        let actions = group.actions.into_iter().map(|action| Self::encode_action(view, action, device, &is_known));
        Ok(ActionGroup { group_id, actions: actions.collect::<Result<_>>()? })
    }

    /// Returns `None` for an action of an unreadable scope. It omits the `changed_keys` of such scopes. Its `detail` quotes
    /// no other named scope than the action's, because a caller that is limited to some scopes cannot filter text.
    pub fn decode_status(&self, status: ActionStatus) -> Option<ActionStatus> {
        let scope = self.find_scope(ScopeId::from_name(&status.request_id))?;
        let changed_keys = status.changed_keys.iter().filter_map(|key| self.decode_scoped_key(key)).collect();
        let own_scope = Self(self.0.iter().filter(|(_, other)| *other == scope).cloned().collect());
        let decode_change = |change: KeyChange| {
            let (scope, key) = self.decode_scoped_key(&change.key)?;
            Some(KeyChange { scope, key, ..change })
        };
        let status = ActionStatus {
            changes: status.changes.into_iter().filter_map(decode_change).collect(),
            scope: self.find_name(scope.id),
            detail: status.detail.map(|detail| own_scope.decode_message(&detail)),
            result: status.result.map(|result| scope.decode_document("result", &status.request_id, result)),
            request_id: scope.decode_name(&status.request_id)?,
            ..status
        };
        Some(status.with_changed_keys(changed_keys))
    }

    /// As [`Self::decode_status`], for an action that the reader has named.
    pub fn require_status(&self, status: ActionStatus) -> Result<ActionStatus> {
        self.decode_status(status).ok_or_else(|| build_unknown_action_error(UNREADABLE_TEXT))
    }

    /// As [`Self::require_status`]. It counts the reads of unreadable scopes as omitted.
    pub fn decode_audit(&self, audit: ActionAudit) -> Result<ActionAudit> {
        let decode_read = |read: AuditedRead| {
            let scope = self.find_scope(ScopeId::from_key(&read.key))?;
            let item_count = read.items.len();
            let items = Vec::from_iter(read.items.into_iter().filter_map(|item| scope.decode_action_write(item)));
            Some(AuditedRead {
                scope: self.find_name(scope.id),
                key: scope.decode_key(&read.key)?,
                has_all_items: read.has_all_items && items.len() == item_count,
                items,
                ..read
            })
        };
        let (status, (scope, stored_id)) =
            (self.require_status(audit.status)?, self.find_action_scope(&audit.request_id)?);
        let (read_count, reads) = (audit.reads.len(), Vec::from_iter(audit.reads.into_iter().filter_map(decode_read)));
        Ok(ActionAudit {
            payload: audit.payload.map(|payload| scope.decode_document("payload", stored_id, payload)),
            omitted_read_count: audit.omitted_read_count + read_count - reads.len(),
            request_id: status.request_id.clone(),
            reads,
            status,
            ..audit
        })
    }

    /// Returns `None` if a part of `approval` is unreadable, because nobody should approve what they cannot see.
    pub fn decode_approval(&self, approval: PendingApproval) -> Option<PendingApproval> {
        let scope = self.find_scope(ScopeId::from_name(&approval.request_id))?;
        let decode_write = |write| scope.decode_action_write(write);
        Some(PendingApproval {
            scope: self.find_name(scope.id),
            payload: approval.payload.map(|payload| scope.decode_document("payload", &approval.request_id, payload)),
            writes: approval.writes.into_iter().map(decode_write).collect::<Option<_>>()?,
            writes_on_success: approval.writes_on_success.into_iter().map(decode_write).collect::<Option<_>>()?,
            group_id: approval.group_id.and_then(|group_id| scope.decode_name(&group_id)),
            request_id: scope.decode_name(&approval.request_id)?,
            ..approval
        })
    }

    /// Replaces each stored key and name that `message` quotes with the caller's form.
    pub fn decode_message(&self, message: &str) -> String {
        let mut message = message.to_owned();
        for (escaped, marker) in ESCAPED_MARKERS {
            let mut parts = message.split(escaped);
            let mut decoded = parts.next().unwrap_or_default().to_owned();
            for part in parts {
                if ScopeId::split_text(part).is_none() {
                    decoded.extend([escaped, part]);
                    continue;
                }
                let (text, rest) = part.split_at(find_closing_quote(part));
                let stored = format!("{marker}{text}");
                let plaintext = if marker == KEY_MARKER { self.decode_key(&stored) } else { self.decode_name(&stored) };
                decoded.extend([plaintext.as_deref().unwrap_or(UNREADABLE_TEXT), rest]);
            }
            message = decoded;
        }
        message
    }

    /// As [`Self::decode_message`], for the errors that quote keys and names.
    pub fn decode_error(&self, mut error: Error) -> Error {
        if let Error::InvalidInput(message) | Error::PermissionDenied(message) | Error::NotFound(message) = &mut error {
            *message = self.decode_message(message);
        }
        error
    }
}

/// Returns the index of the first quote that no backslash escapes, or the length of `text`.
fn find_closing_quote(text: &str) -> usize {
    let mut is_escaped = false;
    let is_closing = |byte: u8| {
        let was_escaped = std::mem::replace(&mut is_escaped, false);
        is_escaped = byte == b'\\' && !was_escaped;
        byte == b'"' && !was_escaped
    };
    text.bytes().position(is_closing).unwrap_or(text.len())
}
