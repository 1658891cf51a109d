//! The versions that a write without a token supersedes, by the identity of its caller.
//!
//! | Caller | Supersedes |
//! |---|---|
//! | Named | What it last read, and its own writes |
//! | The handle, or unnamed | The same. It overwrites a key that it has provably neither read nor written |
//! | Binding | As the handle, but no put of another device, and no unread put of a command or a named caller |
//! | Session | Its own writes |
//! | Anonymous | Its writes of the same request |
//! | Commands | They overwrite, except the versions of others that have arrived since a command showed the key, or may have before an upgrade |

use std::io;

use homestate_core::{
    Cursor, Version,
    item::{CallerBasis, CallerHistory, CausalContext, Item},
    token::{ReadToken, Selector},
    view::ItemView,
};

use super::{
    Caller, Identity,
    read_table::{build_key_token, build_token},
};
use crate::{Result, StoreTransaction, store::migration::find_upgrade_read};

impl Caller {
    /// Call it before the client can have any part of the reads `tokens`, if it may write before [`Self::record_reads`] or
    /// without that. It then overwrites no later version of their keys. With `is_empty`, they have no item. After an
    /// error the client must get no part of them.
    #[doc(hidden)]
    pub fn begin_reads(&self, tokens: &[ReadToken], is_empty: bool) -> io::Result<()> {
        match &self.identity {
            Identity::Commands(reads) => reads.lock().begin_reads(tokens, is_empty)?,
            _ => self.reads.lock().begin_listings(tokens),
        }
        Ok(())
    }
}

impl StoreTransaction<'_> {
    /// See [`ItemView::get_caller_basis`].
    pub(in crate::store) fn compute_caller_basis(&mut self, item: &Item) -> Result<CallerBasis> {
        let (identity, device) = (self.get_caller().identity.clone(), self.store.get_principal().device);
        let overwrite = item.get_blind_basis(device, self.state.head.position);
        let is_binding = matches!(identity, Identity::Binding);
        let mut basis = match &identity {
            Identity::Commands(reads) => {
                let mut is_own = true;
                for version in &overwrite.supersedes {
                    is_own = is_own && self.is_command_write(*version)?;
                }
                let mut groups = if is_own { Vec::new() } else { reads.lock().find_reads(&item.key) };
                if !is_own && groups.is_empty() {
                    groups.extend(find_upgrade_read(self, &item.key)?.map(|token| vec![token]));
                }
                self.restrict_basis(item, overwrite, groups)?
            }
            _ => {
                let tokens = self.find_remembered_reads(item);
                match self.find_read_basis(item, tokens)? {
                    Some(basis) => basis,
                    None if self.overwrites_unread(item) => {
                        let groups = self.get_caller().reads.lock().find_begun_listings(&item.key);
                        self.restrict_basis(item, overwrite, groups)?
                    }
                    None => CausalContext { supersedes: self.list_own_versions(item, &[])?, ..overwrite },
                }
            }
        };
        if is_binding && !item.is_absent() && !basis.supersedes.is_empty() {
            let versions = self.get_item(&item.key)?.versions;
            let is_foreign = |version| versions.iter().any(|live| live.version == version && live.device != device);
            basis.supersedes.retain(|version| !is_foreign(*version));
            // An evicted read proves nothing about this key.
            let is_unread = self.get_caller().reads.lock().find_reads(&item.key).into_iter().flatten().next().is_none();
            for live in item.versions.iter().filter(|_| is_unread) {
                if self.is_named_write(&item.key, live.version)? {
                    basis.supersedes.retain(|version| *version != live.version);
                }
            }
        }
        let history = match identity {
            Identity::Anonymous => CallerHistory::None,
            Identity::Session { .. } => CallerHistory::Writes,
            _ => CallerHistory::ReadsAndWrites,
        };
        Ok(CallerBasis { basis, history })
    }

    /// Removes from `basis` each version of another writer that one of the `groups` of reads has not seen.
    fn restrict_basis(
        &mut self,
        item: &Item,
        mut basis: CausalContext,
        groups: Vec<Vec<ReadToken>>,
    ) -> Result<CausalContext> {
        for tokens in groups {
            if let Some(known) = self.find_read_basis(item, tokens)? {
                basis.supersedes.retain(|version| known.supersedes.contains(version));
            }
        }
        Ok(basis)
    }

    /// Reports whether the caller overwrites `item`, of which it remembers no read.
    fn overwrites_unread(&self, item: &Item) -> bool {
        let caller = self.get_caller();
        let has_all_reads = caller.reads.lock().get_evicted_cursor().is_none();
        has_all_reads && (caller.is_handle() || (matches!(caller.identity, Identity::Unnamed) && !item.is_conflict()))
    }

    /// Returns the caller's last reads of `item`. If those may be evicted, a version that precedes every evicted read was either
    /// seen or never read, and so is superseded by a caller that overwrites what it has never read.
    fn find_remembered_reads(&self, item: &Item) -> Vec<ReadToken> {
        let caller = self.get_caller();
        let table = caller.reads.lock();
        let tokens = Vec::from_iter(table.find_reads(&item.key).into_iter().flatten());
        match table.get_evicted_cursor().filter(|_| tokens.is_empty() && caller.get_name_hash().is_none()) {
            None => tokens,
            Some(_) if item.is_conflict() => vec![build_key_token(&item.key, &[], Cursor::default())],
            Some(cursor) if item.versions.is_empty() => vec![build_key_token(&item.key, &[], cursor)],
            Some(cursor) => vec![build_token(Selector::Prefix(item.key.clone()), cursor)],
        }
    }

    /// Returns what `tokens` saw of `item` together with the caller's own versions, or `None` without a token.
    fn find_read_basis(&mut self, item: &Item, tokens: Vec<ReadToken>) -> Result<Option<CausalContext>> {
        if tokens.is_empty() {
            return Ok(None);
        }
        let mut basis = CausalContext::default();
        for mut token in tokens {
            token.point.origin = Some(self.get_household().into());
            let seen = match token.get_basis(self, item) {
                // A restored cloud has lost what the caller read.
                Err(homestate_core::Error::InvalidInput(_)) => CausalContext::for_unknown_read(),
                seen => seen?,
            };
            basis.supersedes.retain(|version| !seen.supersedes.contains(version));
            basis.supersedes.extend(seen.supersedes);
            basis.read_position = basis.read_position.max(seen.read_position);
        }
        let own_versions = self.list_own_versions(item, &basis.supersedes)?;
        Ok(Some(item.extend_read_basis(basis, &own_versions, self.state.head.position)))
    }

    /// Returns the live versions of `item` that the caller has written, other than the `known` ones.
    fn list_own_versions(&mut self, item: &Item, known: &[Version]) -> Result<Vec<Version>> {
        let mut own_versions = Vec::new();
        for live in item.versions.iter().filter(|live| !known.contains(&live.version)) {
            own_versions.extend(self.is_own_write(&item.key, live.version)?.then_some(live.version));
        }
        Ok(own_versions)
    }
}
