//! Creates scopes, and hands the keys of private ones to their audiences.
//!
//! A key is an item of the authority alone, so no reupload has it, and a private scope's record is logged only once its key
//! is archived. After a restore without the archive, the audience's devices return the keys.

use homestate_core::{
    Error, Principal, Result,
    erasure::DeletedScope,
    limits::validate_size,
    membership, restore,
    scope::{self, MAX_SCOPES, Request, Response, ScopeId, ScopeKey, ScopeRecord, StoredScopeKey},
    system::{self, SystemKey},
    view::ItemView,
};

use super::round::Evaluator;

/// Bounds the keys of scopes and of creations that their senders have abandoned.
const MAX_STORED_KEYS: usize = 4 * MAX_SCOPES;

impl Evaluator<'_> {
    pub fn evaluate_scope_request(&mut self, principal: &Principal, request: Request) -> Result<Response> {
        match request {
            Request::Create(record) => self.create_scope(principal, record),
            Request::GetKeys(ids) => self.get_scope_keys(principal, ids),
            Request::ReturnKeys(keys) => {
                validate_size("the list of scope keys", keys.len(), MAX_STORED_KEYS)?;
                for returned in keys.iter().filter(|returned| returned.record.includes_principal(principal)) {
                    let (view, id) = (&mut self.overlay, returned.record.id);
                    // A record with this id and another audience must not get the key.
                    let logged = scope::get_scope(view, id)?.filter(|logged| logged.descends_from(&returned.record));
                    if let Some(record) = logged
                        && StoredScopeKey::load(view, id)?.is_none()
                    {
                        let value = system::encode_value(&StoredScopeKey { record, key: returned.key })?;
                        view.replace_authority_only_item(&StoredScopeKey::build_key(id), Some(value))?;
                    }
                }
                self.get_scope_keys(principal, keys.iter().map(|returned| returned.record.id).collect())
            }
        }
    }

    fn get_scope_keys(&mut self, principal: &Principal, ids: Vec<ScopeId>) -> Result<Response> {
        validate_size("the list of scope ids", ids.len(), MAX_STORED_KEYS)?;
        let mut keys = Vec::new();
        for id in ids {
            let Some(stored) = StoredScopeKey::load(&mut self.overlay, id)? else { continue };
            // A report brings back a member's removal from the audience only in the scope's own record.
            let logged = scope::get_scope(&mut self.overlay, id)?.filter(|logged| logged.descends_from(&stored.record));
            let record = logged.unwrap_or(stored.record);
            keys.extend(record.includes_principal(principal).then_some(StoredScopeKey { record, key: stored.key }));
        }
        Ok(Response::Keys(keys))
    }

    /// Returns the id of the scope that a creation with `requested_id` makes. No id gets a second key, although a restore
    /// may have lost the first.
    fn resolve_scope_id(&mut self, requested_id: ScopeId) -> Result<ScopeId> {
        let view = &mut self.overlay;
        let keeps_id = !requested_id.is_private()
            || StoredScopeKey::load(view, requested_id)?.is_some()
            || scope::get_scope(view, requested_id)?.is_some()
            || DeletedScope::load(view, requested_id)?.is_some();
        Ok(if keeps_id { requested_id } else { requested_id.derive_for_restore(restore::get_restore_id(view)?) })
    }

    fn create_scope(&mut self, principal: &Principal, mut record: ScopeRecord) -> Result<Response> {
        record.validate()?;
        record.id = self.resolve_scope_id(record.id)?;
        if self.household.erasure.has_jobs {
            // This round has started an erasure, which may be of the scope. The sender repeats the request.
            return Ok(Response::KeyStored);
        }
        if DeletedScope::load(&mut self.overlay, record.id)?.is_some() {
            return Err(Error::NotFound(format!("scope {:?}, which was deleted", record.name)));
        }
        let scopes = scope::list_scopes(&mut self.overlay)?;
        let has_name = |known: &&ScopeRecord| known.name.split('~').next() == Some(&record.name);
        if let Some(known) = scopes.iter().find(|known| known.id == record.id || has_name(known)) {
            return match known.descends_from(&record) || *known == (ScopeRecord { id: known.id, ..record }) {
                true => Ok(Response::Created(known.clone())),
                false => Err(Error::InvalidInput(format!("scope {:?} exists with another audience", known.name))),
            };
        }
        if scopes.len() >= MAX_SCOPES {
            return Err(Error::InvalidInput(format!("the household has {MAX_SCOPES} scopes, the limit")));
        }
        if record.id.is_private() {
            match StoredScopeKey::load(&mut self.overlay, record.id)? {
                None => self.store_scope_key(&record)?,
                Some(stored) if stored.record == record => {}
                Some(stored) if stored.record.descends_from(&record) => {
                    let cause = format!("a member of scope {:?} was removed during its creation", record.name);
                    return Err(Error::InvalidInput(cause));
                }
                Some(_) => return Err(Error::InvalidInput(format!("scope id {} is in use", record.id))),
            }
            let position = StoredScopeKey::find_position(&mut self.overlay, record.id)?;
            if position.is_none_or(|position| position > self.archive_progress.get_position()) {
                return Ok(Response::KeyStored);
            }
        }
        let key = ScopeRecord::build_key(record.id);
        self.run_step(principal, |context| system::write_value(context.transaction, &key, &record))?;
        Ok(Response::Created(record))
    }

    fn store_scope_key(&mut self, record: &ScopeRecord) -> Result<()> {
        let view = &mut self.overlay;
        let devices = membership::list_devices_and_sign_ins(view)?.into_iter().filter(|device| !device.is_removed());
        let mut known_members = Vec::from_iter(devices.map(|device| device.member));
        known_members.extend(membership::list_invites(view)?.into_iter().map(|invite| invite.member));
        if let Some(member) = record.members.iter().find(|member| !known_members.contains(member)) {
            return Err(Error::InvalidInput(format!("member {member:?} has no device and no invite in the household")));
        }
        if view.list_items(SystemKey::ScopeKey.get_prefix(), None, MAX_STORED_KEYS)?.len() == MAX_STORED_KEYS {
            return Err(Error::InvalidInput(format!("the household has {MAX_STORED_KEYS} scope keys, the limit")));
        }
        // The creator may be outside the audience, so the key comes from the node.
        let seed = self.key_seed.ok_or_else(|| Error::Protocol("the authority has no seed for keys".to_owned()))?;
        let stored = StoredScopeKey { record: record.clone(), key: ScopeKey::derive(&seed, record.id) };
        view.replace_authority_only_item(&StoredScopeKey::build_key(record.id), Some(system::encode_value(&stored)?))
    }
}
