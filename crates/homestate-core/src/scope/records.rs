//! The scopes' records and keys as system items, the requests for them, and the checks of their audiences.

use serde::{Deserialize, Serialize};

use super::{ScopeId, ScopeKey};
use crate::{
    DeviceId, Error, Position, Principal, Result, SignIn,
    model::{Executor, Submission, validate_name},
    system::{self, SystemKey},
    view::ItemView,
};

pub const SCOPE_PREFIX: &str = SystemKey::Scope.get_prefix();
/// In a list of members, it stands for the cloud service and the webhooks.
pub const CLOUD_MEMBER: &str = "cloud";
/// Bounds the lookups of a request id, which has a form in each scope.
pub const MAX_SCOPES: usize = 64;
const MAX_SCOPE_NAME_BYTES: usize = 64;

/// Only the removal of a member changes it, so a key is never rotated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeRecord {
    pub id: ScopeId,
    pub name: String,
    /// Sorted. Empty unless the scope is private: the audience is then every member, later ones too.
    pub members: Vec<String>,
    /// The cloud service and the webhooks are in the audience.
    pub has_cloud: bool,
}

impl system::SystemValue for ScopeRecord {}

impl ScopeRecord {
    /// `members` may include [`CLOUD_MEMBER`]. Any other makes the scope private.
    pub fn new(random: u64, name: &str, members: &[String]) -> Result<Self> {
        let (cloud, mut members): (Vec<_>, Vec<_>) = members.iter().cloned().partition(|member| member == CLOUD_MEMBER);
        members.sort_unstable();
        members.dedup();
        let id = ScopeId::new(random, !members.is_empty());
        let record = Self { id, name: name.to_owned(), members, has_cloud: !cloud.is_empty() };
        record.validate().map(|()| record)
    }

    pub fn validate(&self) -> Result<()> {
        let is_reserved = |character: char| character.is_control() || matches!(character, ',' | '~');
        if !(1..=MAX_SCOPE_NAME_BYTES).contains(&self.name.len()) || self.name.contains(is_reserved) {
            return Err(Error::InvalidInput(format!(
                "scope name {:?} must be 1 to {MAX_SCOPE_NAME_BYTES} bytes without control characters, ',' and '~'",
                self.name
            )));
        }
        if self.id.is_private() == self.members.is_empty() || !self.members.is_sorted_by(|left, right| left < right) {
            return Err(Error::InvalidInput(format!("the members of scope {:?} contradict its id", self.name)));
        }
        self.members.iter().try_for_each(|member| validate_name("a member", member))
    }

    pub fn build_key(id: ScopeId) -> String {
        format!("{SCOPE_PREFIX}{id}")
    }

    /// Reports whether `member`, or the cloud service if that is `None`, is in the audience.
    pub fn includes(&self, member: Option<&str>) -> bool {
        let is_listed = |member| self.members.is_empty() || self.members.iter().any(|listed| listed == member);
        member.map_or(self.has_cloud, is_listed)
    }

    /// Reports whether this is `earlier`, without the members that were removed since.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        (self.id, &self.name, self.has_cloud) == (earlier.id, &earlier.name, earlier.has_cloud)
            && self.members.iter().all(|member| earlier.members.contains(member))
    }

    /// A node decrypts for a signed-in member, so a private scope must include the cloud too.
    pub fn includes_principal(&self, principal: &Principal) -> bool {
        self.includes((principal.device != DeviceId::CLOUD).then_some(&principal.member))
            && (self.has_cloud || !self.id.is_private() || !principal.is_signed_in())
    }

    /// Reports whether the reader of `view` may open the scope.
    pub fn is_open_to(&self, view: &dyn ItemView) -> bool {
        let Some(SignIn { principal, scopes }) = view.get_sign_in() else { return self.includes(view.get_member()) };
        self.includes_principal(principal) && scopes.as_ref().is_none_or(|names| names.contains(&self.name))
    }

    /// Returns the members as `scope create` takes them.
    pub fn list_members(&self) -> Vec<String> {
        self.members.iter().cloned().chain(self.has_cloud.then(|| CLOUD_MEMBER.to_owned())).collect()
    }
}

/// The authority's item with a private scope's key. It has the audience too, so that the key's id cannot get another one
/// after a restore that has lost the record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredScopeKey {
    pub record: ScopeRecord,
    pub key: ScopeKey,
}

impl system::SystemValue for StoredScopeKey {}

impl StoredScopeKey {
    pub fn build_key(id: ScopeId) -> String {
        format!("{}{id}", SystemKey::ScopeKey.get_prefix())
    }

    pub fn load(view: &mut dyn ItemView, id: ScopeId) -> Result<Option<Self>> {
        system::read_first_value(view, &Self::build_key(id))
    }

    pub fn find_position(view: &mut dyn ItemView, id: ScopeId) -> Result<Option<Position>> {
        Ok(view.get_item(&Self::build_key(id))?.versions.first().and_then(|live| live.position))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// The sender repeats it until the response is [`Response::Created`].
    Create(ScopeRecord),
    /// Asks for the keys of those of these scopes whose audience has the principal.
    GetKeys(Vec<ScopeId>),
    /// Follows a restore, which may have lost these keys. The authority stores those that it lacks, and answers as to
    /// [`Self::GetKeys`].
    ReturnKeys(Vec<StoredScopeKey>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The key is stored. It is sent once the key is archived, after which the record may be logged.
    KeyStored,
    /// The new scope, or an earlier one with the same name and audience.
    Created(ScopeRecord),
    Keys(Vec<StoredScopeKey>),
}

pub fn get_scope(view: &mut dyn ItemView, id: ScopeId) -> Result<Option<ScopeRecord>> {
    system::read_first_value(view, &ScopeRecord::build_key(id))
}

/// Returns every scope, as [`sort_scopes`] does.
pub fn list_scopes(view: &mut dyn ItemView) -> Result<Vec<ScopeRecord>> {
    if !view.may_have_items(SCOPE_PREFIX)? {
        return Ok(Vec::new());
    }
    let items = view.list_items(SCOPE_PREFIX, None, usize::MAX)?;
    let records = items.iter().filter_map(|item| system::decode_item(item, |first, _| first).transpose());
    records.collect::<Result<_>>().map(sort_scopes)
}

/// Sorts stored records by name, and removes repeated ones. A restore can bring back a scope whose name was used again.
/// Their audiences may differ, so neither keeps that name: each is named `NAME~ID`.
pub fn sort_scopes(mut records: Vec<ScopeRecord>) -> Vec<ScopeRecord> {
    records.sort_by(|left, right| (&left.name, left.id).cmp(&(&right.name, right.id)));
    records.dedup_by_key(|record| record.id);
    for namesakes in records.chunk_by_mut(|left, right| left.name == right.name).filter(|chunk| chunk.len() > 1) {
        namesakes.iter_mut().for_each(|record| record.name = format!("{}~{}", record.name, record.id));
    }
    records
}

/// Returns the scope `name` of the sorted `records`. `hint` ends the error for an unknown name.
pub fn find_scope_record<'a>(records: &'a [ScopeRecord], name: &str, hint: &str) -> Result<&'a ScopeRecord> {
    records.iter().find(|record| record.name == name).ok_or_else(|| {
        let is_namesake = |other: &&str| other.split_once('~').is_some_and(|(base, _)| base == name);
        let namesakes = Vec::from_iter(records.iter().map(|record| record.name.as_str()).filter(is_namesake));
        match namesakes.is_empty() {
            true => Error::NotFound(format!("scope {name:?}; {hint}")),
            false => Error::InvalidInput(format!(
                "a restore has left several scopes named {name:?}; pass one of {namesakes:?}"
            )),
        }
    })
}

/// The audience of the default scope, for which `id` is `None`, is everyone. That of an unknown scope is nobody.
pub fn is_in_audience(view: &mut dyn ItemView, id: Option<ScopeId>, principal: &Principal) -> Result<bool> {
    let Some(id) = id else { return Ok(true) };
    Ok(get_scope(view, id)?.is_some_and(|record| record.includes_principal(principal)))
}

/// Describes why `principal` may not write the stored `key`.
pub fn find_write_violation(view: &mut dyn ItemView, principal: &Principal, key: &str) -> Result<Option<String>> {
    let is_allowed = is_in_audience(view, ScopeId::from_key(key), principal)?;
    Ok((!is_allowed).then(|| format!("member {:?} is not in the audience of the key's scope", principal.member)))
}

/// Describes why the scopes of `submission` do not allow it. It may read every scope of its submitter, and write its own.
pub fn find_action_violation(
    view: &mut dyn ItemView,
    principal: &Principal,
    submission: &Submission,
) -> Result<Option<String>> {
    let id = ScopeId::from_name(&submission.request_id);
    if submission.iter_writes().any(|write| ScopeId::from_key(&write.key) != id) {
        return Ok(Some("an action writes only keys of its own scope".to_owned()));
    }
    let read_ids = submission.reads.iter().filter_map(|read| ScopeId::from_key(read.get_name()));
    for used_id in std::collections::BTreeSet::from_iter(read_ids.chain(id)) {
        if !is_in_audience(view, Some(used_id), principal)? {
            return Ok(Some(format!("member {:?} is not in the audience of a scope of the action", principal.member)));
        }
    }
    let Some(id) = id.filter(|_| submission.executor == Executor::Cloud) else { return Ok(None) };
    let record = get_scope(view, id)?.filter(|record| !record.has_cloud);
    Ok(record.map(|record| format!("the executor is cloud, which is not in the audience of scope {:?}", record.name)))
}
