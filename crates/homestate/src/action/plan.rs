//! A planning transaction, which declares every read that its caller made.

use homestate_core::{
    contract::{Action, ActionStatus},
    item::Item,
    token::ReadToken,
};

use crate::{Result, SearchOptions, Store};

/// Reads on behalf of one action. It holds no lock: the contract detects what changes meanwhile.
pub struct Plan<'a> {
    store: &'a Store,
    reads: Vec<ReadToken>,
}

impl Store {
    /// Starts recording reads for an action.
    pub fn begin_plan(&self) -> Plan<'_> {
        Plan { store: self, reads: Vec::new() }
    }
}

impl Plan<'_> {
    /// Returns the item, which has no versions if it is absent. Its absence is declared too.
    pub fn get(&mut self, key: &str) -> Result<Item> {
        let read = self.store.get(key)?;
        self.reads.push(read.token);
        Ok(read.item)
    }

    /// Returns the items under `prefix`, and declares that it has no others.
    pub fn list(&mut self, prefix: &str) -> Result<Vec<Item>> {
        let page = self.store.list(prefix)?;
        self.reads.push(page.token);
        Ok(page.items)
    }

    /// Returns the hits of [`Store::search`], and declares each.
    pub fn search(&mut self, query: &str, options: &SearchOptions) -> Result<Vec<Item>> {
        let hits = self.store.search(query, options)?.items;
        self.reads.extend(hits.iter().map(|hit| hit.token.clone()));
        Ok(hits.into_iter().map(|hit| hit.item).collect())
    }

    /// Declares a read that was made elsewhere, such as through [`Store::open_scope`].
    pub fn add_read(&mut self, token: ReadToken) {
        self.reads.push(token);
    }

    /// Returns `action` with the plan's reads added. Keep the result to retry the submission.
    pub fn declare_reads(self, mut action: Action) -> Action {
        action.reads.extend(self.reads);
        action
    }

    /// As [`Store::submit_action`], with the plan's reads added.
    pub fn submit(self, action: Action) -> Result<ActionStatus> {
        self.store.submit_action(self.declare_reads(action))
    }
}
