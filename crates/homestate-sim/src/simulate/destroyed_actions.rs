//! Which actions a store's damage has destroyed, and whether the repair's report accounts for them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use homestate::{Losses, Store, Version};
use homestate_check::history::ActionId;
use homestate_core::{contract, scope::ScopeId, view::ItemView as _};

use crate::fleet::household::parse_action_id;

const CONTENT_PREFIX: &str = "action/content/";
const PROGRESS_PREFIXES: [&str; 2] = ["action/held/", "action/decided/"];
const RECORD_PREFIX: &str = "\0action/";

/// The copies that a store has of its own actions.
#[derive(Default)]
pub struct ActionParts {
    /// By document name.
    documents: BTreeMap<String, ActionId>,
    /// The live versions of the records.
    records: BTreeMap<Version, ActionId>,
}

impl ActionParts {
    pub fn read(store: &Store) -> Result<Self> {
        let (mut parts, is_repairing) = (Self::default(), store.is_repairing());
        store.read(|transaction| {
            for (name, submission) in transaction.list_documents::<contract::Submission>(CONTENT_PREFIX)? {
                // The history omits the actions of scopes.
                if ScopeId::from_name(&submission.request_id).is_some() {
                    continue;
                }
                for prefix in PROGRESS_PREFIXES.into_iter().chain([CONTENT_PREFIX]) {
                    let name = name.replace(CONTENT_PREFIX, prefix);
                    if transaction.read_document::<()>(&name)?.is_some() {
                        parts.documents.insert(name, parse_action_id(&submission.request_id));
                    }
                }
            }
            let items =
                if is_repairing { Vec::new() } else { transaction.list_items(RECORD_PREFIX, None, usize::MAX)? };
            for item in items {
                let id = contract::ActionId::parse_key(&item.key)
                    .filter(|id| id.device == store.get_principal().device)
                    .filter(|id| ScopeId::from_name(&id.request_id).is_none());
                let Some(id) = id.map(|id| parse_action_id(&id.request_id)) else { continue };
                parts.records.extend(item.get_version_ids().into_iter().map(|version| (version, id)));
            }
            Ok(())
        })?;
        Ok(parts)
    }

    pub fn has_document(&self, id: ActionId) -> bool {
        self.documents.values().any(|known| *known == id)
    }
}

#[derive(Default)]
pub struct DestroyedActions {
    /// What the store had at any damage since its last repair.
    original: ActionParts,
    destroyed: ActionParts,
}

impl DestroyedActions {
    /// `parts` are from before the damage. `salvaged` is the store after it, and has `intact_versions`.
    pub fn add_damage(
        &mut self,
        mut parts: ActionParts,
        salvaged: &Store,
        intact_versions: &BTreeSet<Version>,
    ) -> Result<()> {
        self.original.documents.append(&mut parts.documents);
        self.original.records.append(&mut parts.records);
        for (name, &id) in &self.original.documents {
            if salvaged.read(|transaction| transaction.read_document::<()>(name))?.is_none() {
                self.destroyed.documents.insert(name.clone(), id);
            }
        }
        self.destroyed
            .records
            .extend(self.original.records.iter().filter(|(version, _)| !intact_versions.contains(version)));
        Ok(())
    }

    /// Returns the actions whose writes the store cannot report. `losses` names each, or is incomplete and its content is destroyed.
    pub fn list_without_writes(&self, losses: &Losses) -> BTreeSet<ActionId> {
        let is_reported = |(name, id): &(&String, &ActionId)| match name.starts_with(CONTENT_PREFIX) {
            true => losses.is_incomplete || losses.records.contains(name),
            false => losses.records.iter().any(|record| record.starts_with(&format!("action \"{id}\" "))),
        };
        self.destroyed.documents.iter().filter(is_reported).map(|(_, id)| *id).collect()
    }

    /// Returns the actions of which a document is destroyed, if `losses` lists that or is incomplete.
    pub fn list_reported_documents(&self, losses: &Losses) -> BTreeSet<ActionId> {
        let documents = self.destroyed.documents.iter();
        documents.filter(|(name, _)| losses.is_incomplete || losses.records.contains(name)).map(|(_, id)| *id).collect()
    }

    /// Reports whether a part of the action `id` is destroyed, and `losses` lists that part or is incomplete.
    pub fn is_reported(&self, id: ActionId, losses: &Losses) -> bool {
        let is_listed = |version: &Version| losses.writes.iter().any(|write| write.version == *version);
        self.list_reported_documents(losses).contains(&id)
            || self
                .destroyed
                .records
                .iter()
                .any(|(version, own)| *own == id && (losses.is_incomplete || is_listed(version)))
    }
}
