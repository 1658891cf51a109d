//! The reduced rights with which a model writes through its device.
//!
//! The device's copy of the policy may be outdated, so the rights travel to the authority, which checks them against its
//! own. An action declares them as reads of reserved keys that stay absent. A saved transaction declares them with
//! deletes of system keys, ahead of its writes. Neither changes a format, and an earlier release ignores both.

use sha2::{Digest, Sha256};

use crate::{
    HouseholdId, Knowledge, Principal, Result, Role,
    contract::{GRANT_PREFIX, Policy},
    item::Item,
    limits, system,
    token::{Read, ReadPoint, ReadToken},
    view::Transaction,
};

/// Starts with a Unicode noncharacter, because the gate accepts no read of a system key.
const READ_PREFIX: &str = "\u{10FFFF}delegation";
/// Followed by the transaction's id, of [`ID_DIGITS`], so that no later declaration supersedes it.
const WRITE_PREFIX: &str = "\0delegation/";
const ID_DIGITS: usize = 16;
const MAX_ALLOWED_PREFIX_BYTES: usize = limits::MAX_KEY_BYTES - WRITE_PREFIX.len() - ID_DIGITS - 1;

/// What a member may write, plus what the device may under `allowed_prefixes`, and never a grant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delegation {
    pub allowed_prefixes: Vec<String>,
}

impl Delegation {
    /// Describes why a delegate of `principal` may not put or delete `key`. The rights of `principal` apply as well.
    pub fn find_violation(&self, policy: &Policy, principal: &Principal, key: &str, is_delete: bool) -> Option<String> {
        let is_grant =
            key.starts_with(GRANT_PREFIX) || policy.kinds.values().any(|kind| kind.grant.as_deref() == Some(key));
        if is_grant && !is_delete {
            return Some(format!("{key:?} is a grant, which MCP cannot put; ask an owner to put it"));
        }
        if self.allowed_prefixes.iter().any(|prefix| key.starts_with(prefix)) {
            return None;
        }
        policy.find_write_violation(&Principal { role: Role::Member, ..principal.clone() }, key, is_delete).map(|_| {
            format!("the policy's writers do not let a member write {key:?}, and no --allow-write prefix covers it")
        })
    }

    /// Returns the ends of the declaring keys: an empty one, and `/PREFIX` for each allowed prefix.
    fn list_suffixes(&self) -> impl Iterator<Item = String> {
        std::iter::once(String::new()).chain(self.allowed_prefixes.iter().map(|prefix| format!("/{prefix}")))
    }

    fn add_suffix(delegation: &mut Option<Self>, suffix: Option<&str>) {
        if let Some(suffix) = suffix {
            delegation.get_or_insert_default().allowed_prefixes.extend(suffix.strip_prefix('/').map(str::to_owned));
        }
    }

    /// Returns the reads that declare these rights in an action. They are constant, so a retry has the same content.
    pub fn build_reads(&self, household: HouseholdId) -> Vec<ReadToken> {
        let point = ReadPoint::new(household, Knowledge::default());
        let items = self.list_suffixes().map(|suffix| Item::new(format!("{READ_PREFIX}{suffix}"), Vec::new()));
        items.map(|item| ReadToken::for_item(&item, point.clone())).collect()
    }

    pub fn is_declaration(read: &Read) -> bool {
        read.get_name().starts_with(READ_PREFIX)
    }

    pub(crate) fn from_reads<'a>(reads: impl Iterator<Item = &'a Read>) -> Option<Self> {
        let mut delegation = None;
        reads.for_each(|read| Self::add_suffix(&mut delegation, read.get_name().strip_prefix(READ_PREFIX)));
        delegation
    }

    /// Declares these rights for the writes that follow in the same replicated transaction.
    pub fn declare_for_writes(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let digest = Sha256::digest(postcard::to_stdvec(&transaction.get_knowledge()?)?);
        let id = u64::from_be_bytes(std::array::from_fn(|index| digest[index]));
        for prefix in &self.allowed_prefixes {
            validate_allowed_prefix(prefix)?;
        }
        self.list_suffixes().try_for_each(|suffix| {
            system::delete_value(transaction, &format!("{WRITE_PREFIX}{id:0ID_DIGITS$x}{suffix}"))
        })
    }

    /// Adds to `delegation` what a write of `key` declares, if anything.
    pub(crate) fn add_written_key(delegation: &mut Option<Self>, key: &str) {
        Self::add_suffix(delegation, key.strip_prefix(WRITE_PREFIX).and_then(|remainder| remainder.get(ID_DIGITS..)));
    }
}

pub fn validate_allowed_prefix(prefix: &str) -> Result<()> {
    limits::validate_size("an allowed prefix", prefix.len(), MAX_ALLOWED_PREFIX_BYTES)?;
    limits::validate_prefix(prefix)
}
