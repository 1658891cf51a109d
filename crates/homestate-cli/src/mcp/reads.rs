//! The record of what the model has read in this session.
//!
//! A read is never dropped. It is replaced only when the model reads the same key or prefix again,
//! or when everything that changed under it is what the model itself wrote.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use homestate_api::{Changes, Get, Item, MAX_PAGE_ITEMS};
use homestate_core::{
    Version,
    token::{Coverage, Read, ReadToken, Selector},
};
use serde_json::{Value, json};

use crate::target::Target;

/// The version of each key that the model wrote.
pub type OwnWrites = HashMap<String, Version>;

#[derive(Default)]
pub struct ReadLog {
    /// The declared reads, by name and by whether the name is a prefix.
    declared: BTreeMap<(String, bool), ReadToken>,
    /// The latest read of each key, by any tool. A write supersedes exactly that.
    item_tokens: HashMap<String, ReadToken>,
}

impl ReadLog {
    /// Declares a read in every later action.
    pub fn declare_read(&mut self, token: ReadToken) {
        let is_prefix = matches!(token.read.selector, Selector::Prefix(_));
        self.declared.insert((token.read.get_name().to_owned(), is_prefix), token);
    }

    /// Notes that the model knows `item`.
    pub fn record_item_token(&mut self, token: ReadToken) {
        let key = token.read.get_name().to_owned();
        if let Some(declared) = self.declared.get_mut(&(key.clone(), false)) {
            *declared = token.clone();
        }
        self.item_tokens.insert(key, token);
    }

    pub fn get_item_token(&self, key: &str) -> Option<ReadToken> {
        self.item_tokens.get(key).cloned()
    }

    /// Returns the read of the longest prefix of `key`. If the model has no item token, it saw `key` absent.
    pub fn get_prefix_token(&self, key: &str) -> Option<ReadToken> {
        let covering = self.declared.iter().rfind(|((name, is_prefix), _)| *is_prefix && key.starts_with(name));
        covering.map(|(_, token)| token.clone())
    }

    pub fn iter_tokens(&self) -> impl Iterator<Item = &ReadToken> {
        self.declared.values()
    }

    /// Returns the arguments of the `recall` calls that renew the reads which cover `keys`.
    pub fn find_covering_reads(&self, keys: &[String]) -> Vec<Value> {
        let covers =
            |name: &String, is_prefix| keys.iter().any(|key| key == name || (is_prefix && key.starts_with(name)));
        let reads = self.declared.keys().filter(|(name, is_prefix)| covers(name, *is_prefix));
        reads.map(|(name, is_prefix)| json!({ if *is_prefix { "prefix" } else { "key" }: name })).collect()
    }

    /// Renews the reads that only `writes` made stale.
    pub async fn absorb_own_writes(&mut self, target: &Target, writes: &OwnWrites) -> Result<()> {
        let is_own = |item: &Item| match (&item.token.read.selector, writes.get(&item.key)) {
            (Selector::Key { versions, .. }, Some(version)) => !item.conflict && versions.contains(version),
            _ => false,
        };
        for (key, version) in writes {
            let item = target.call(Get { key: key.clone() }).await?;
            if is_own(&item) {
                self.record_item_token(item.token);
            } else if let Some(mut token) = self.get_item_token(key).or_else(|| self.get_prefix_token(key)) {
                // The model has not seen the other versions, so its next write supersedes only this one.
                let selector = Selector::Key { key: key.clone(), versions: vec![*version], is_absent: false };
                token.read = Read { selector, is_flagged: false, coverage: Coverage::AllItems };
                self.item_tokens.insert(key.clone(), token);
            }
        }
        for ((prefix, is_prefix), token) in &mut self.declared {
            if !is_prefix || !writes.keys().any(|key| key.starts_with(prefix)) {
                continue;
            }
            // The list comes first, so that the changes cover everything that its token covers.
            let renewed = target.read_prefix_token(prefix).await?;
            let request =
                Changes { prefix: prefix.clone(), after: Some(token.to_string()), limit: Some(MAX_PAGE_ITEMS) };
            let changes = target.call(request).await?;
            if let Some(renewed) = renewed
                && !changes.reset
                && !changes.has_more
                && changes.items.iter().all(is_own)
            {
                *token = renewed.with_coverage(token.read.coverage);
            }
        }
        Ok(())
    }
}
