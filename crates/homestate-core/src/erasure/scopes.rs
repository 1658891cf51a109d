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
}

impl system::SystemValue for DeletedScope {}

impl DeletedScope {
    pub fn new(id: ScopeId) -> Self {
        Self { id, late_sequences: BTreeMap::new() }
    }

    pub fn build_key(id: ScopeId) -> String {
        format!("{DELETED_SCOPE_PREFIX}{id}")
    }

    pub fn load(view: &mut (impl ItemView + ?Sized), id: ScopeId) -> Result<Option<Self>> {
        system::read_value(view, &Self::build_key(id), Self::merge)
    }

    fn merge(mut self, other: Self) -> Self {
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
