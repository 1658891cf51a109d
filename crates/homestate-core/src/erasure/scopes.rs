//! What the log keeps of a deleted scope: its id, and which writes arrived after the deletion.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ActorId, Result, Version, scope_id::ScopeId, system, view::ItemView};

const DELETED_SCOPE_PREFIX: &str = "\0erasure/scope/";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedScope {
    pub id: ScopeId,
    /// Each actor's first sequence that the cloud has retired on arrival. Its device keeps the writes from there on.
    late_sequences: BTreeMap<ActorId, u64>,
    /// The submitters have [indexed](crate::scope::RequestIdEntry) its request ids. It is a trailer, which a deletion by release
    /// 0.4.0 lacks.
    #[serde(skip)]
    pub has_indexed_ids: bool,
}

impl system::SystemValue for DeletedScope {
    fn append_trailer(&self, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.extend(self.has_indexed_ids.then_some(1));
        Ok(())
    }

    fn decode_current(document: &[u8]) -> Result<Self> {
        let (scope, trailer): (Self, _) = postcard::take_from_bytes(document)?;
        Ok(Self { has_indexed_ids: !trailer.is_empty(), ..scope })
    }
}

impl DeletedScope {
    /// Followed by the scope's id, in the name of its erasure's record.
    pub const RECORD_NAME: &str = "scope-";

    pub fn new(id: ScopeId) -> Self {
        Self { id, late_sequences: BTreeMap::new(), has_indexed_ids: true }
    }

    pub fn build_key(id: ScopeId) -> String {
        format!("{DELETED_SCOPE_PREFIX}{id}")
    }

    /// Returns the key of the record of the scope's erasure.
    pub fn build_record_key(id: ScopeId) -> String {
        format!("{}{}{id}", super::RECORD_PREFIX, Self::RECORD_NAME)
    }

    pub fn load(view: &mut (impl ItemView + ?Sized), id: ScopeId) -> Result<Option<Self>> {
        system::read_value(view, &Self::build_key(id), Self::merge)
    }

    fn merge(mut self, other: Self) -> Self {
        self.has_indexed_ids &= other.has_indexed_ids;
        other.late_sequences.into_iter().for_each(|(actor, sequence)| self.add_late_write(Version { actor, sequence }));
        self
    }

    pub fn add_late_write(&mut self, Version { actor, sequence }: Version) {
        self.late_sequences.entry(actor).and_modify(|first| *first = sequence.min(*first)).or_insert(sequence);
    }

    pub fn is_late_write(&self, version: Version) -> bool {
        self.late_sequences.get(&version.actor).is_some_and(|first| *first <= version.sequence)
    }
}

pub fn list_deleted_scopes(view: &mut (impl ItemView + ?Sized)) -> Result<Vec<DeletedScope>> {
    if super::get_horizon(view)? == 0 {
        return Ok(Vec::new());
    }
    let items = view.list_items(DELETED_SCOPE_PREFIX, None, usize::MAX)?;
    items.iter().filter_map(|item| system::decode_item(item, DeletedScope::merge).transpose()).collect()
}
