//! The reduced rights with which a model writes through its device.
//!
//! The device's copy of the policy may be outdated, so the rights travel to the authority, which checks them against its
//! own. An action declares them as reads of reserved keys that stay absent. A saved transaction declares them with
//! deletes of system keys, ahead of its writes. It also declares which writes remove a value, which their headers do not show.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use sha2::{Digest, Sha256};

use crate::{
    HouseholdId, Knowledge, Principal, Result, Role, Version,
    batch::WriteHeader,
    item::Item,
    limits,
    model::Policy,
    system::{self, SystemKey},
    token::{Read, ReadPoint, ReadToken},
    view::{ItemView, Transaction},
};

/// Starts with a Unicode noncharacter, because the gate accepts no read of a system key.
pub const READ_PREFIX: &str = "\u{10FFFF}delegation";
/// Followed by the transaction's id, of [`ID_DIGITS`], so that no later declaration supersedes it. Then
/// follows, in [`COUNT_DIGITS`], how many later writes of its actor it covers, because a relay may merge transactions.
const WRITE_PREFIX: &str = SystemKey::Delegation.get_prefix();
/// Starts the suffix that declares a removal. The number of covered writes after the removing one follows.
const REMOVAL_MARK: char = '#';
const ID_DIGITS: usize = 16;
const COUNT_DIGITS: usize = 8;
const MAX_ALLOWED_PREFIX_BYTES: usize = limits::MAX_KEY_BYTES - WRITE_PREFIX.len() - ID_DIGITS - COUNT_DIGITS - 1;

/// What a member may write, plus what the device may under `allowed_prefixes`, and never a grant. Outside those prefixes
/// it may only add to the policy's `required_reads`. Otherwise a model could remove a rule, and then act against it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delegation {
    /// Shared, because each covered write gets a clone.
    pub allowed_prefixes: Arc<Vec<String>>,
    /// The write that these rights were returned for deletes a value, or replaces it with another.
    removes_value: bool,
}

/// Reports whether a write of `value`, which is `None` for a delete, would remove a value of `key`.
fn check_removal(view: &mut dyn ItemView, key: &str, value: Option<&[u8]>) -> Result<bool> {
    Ok(view.get_item(key)?.iter_values().any(|live| Some(&**live) != value))
}

impl Delegation {
    pub fn new(allowed_prefixes: Vec<String>) -> Self {
        Self { allowed_prefixes: allowed_prefixes.into(), removes_value: false }
    }

    /// Returns these rights for a write of `value` to `key` in `view`.
    pub fn apply_to_write(&self, view: &mut dyn ItemView, key: &str, value: Option<&[u8]>) -> Result<Self> {
        Ok(Self { removes_value: check_removal(view, key, value)?, ..self.clone() })
    }

    /// Describes why a delegate of `principal` may not put or delete `key`. The rights of `principal` apply as well.
    pub fn find_violation(&self, policy: &Policy, principal: &Principal, key: &str, is_delete: bool) -> Option<String> {
        if policy.is_grant(key) && !is_delete {
            return Some(format!("{key:?} is a grant, which MCP cannot put; ask an owner to put it"));
        }
        if self.allowed_prefixes.iter().any(|prefix| key.starts_with(prefix)) {
            return None;
        }
        if self.removes_value && policy.is_required_read(key) {
            return Some(format!("{key:?} is under the policy's required_reads, where MCP may only add keys"));
        }
        policy.find_write_violation(&Principal { role: Role::Member, ..principal.clone() }, key, is_delete).map(|_| {
            format!("the policy's writers do not let a member write {key:?}, and no --allow-write prefix covers it")
        })
    }

    /// As [`Self::find_violation`], for a delete of `key` that removes a value.
    pub(crate) fn find_removal_violation(&self, policy: &Policy, principal: &Principal, key: &str) -> Option<String> {
        Self { removes_value: true, ..self.clone() }.find_violation(policy, principal, key, true)
    }

    /// Returns the ends of the declaring keys: an empty one, and `/PREFIX` for each allowed prefix.
    fn list_suffixes(&self) -> impl Iterator<Item = String> {
        std::iter::once(String::new()).chain(self.allowed_prefixes.iter().map(|prefix| format!("/{prefix}")))
    }

    fn add_suffix(delegation: &mut Option<Self>, suffix: Option<&str>) {
        if let Some(suffix) = suffix {
            Arc::make_mut(&mut delegation.get_or_insert_default().allowed_prefixes)
                .extend(suffix.strip_prefix('/').map(str::to_owned));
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

    pub fn from_reads<'a>(reads: impl Iterator<Item = &'a Read>) -> Option<Self> {
        let mut delegation = None;
        reads.for_each(|read| Self::add_suffix(&mut delegation, read.get_name().strip_prefix(READ_PREFIX)));
        delegation
    }

    pub fn validate(&self) -> Result<()> {
        limits::validate_count("allowed_prefixes", self.allowed_prefixes.len(), limits::MAX_ALLOWED_PREFIXES)?;
        self.allowed_prefixes.iter().try_for_each(|prefix| validate_allowed_prefix(prefix))
    }

    /// Declares these rights for `writes`, each a key and a value, which must follow in the same replicated transaction.
    pub fn declare_for_writes<'a>(
        &self,
        transaction: &mut dyn Transaction,
        writes: impl ExactSizeIterator<Item = (&'a str, Option<&'a [u8]>)>,
    ) -> Result<()> {
        let digest = Sha256::digest(postcard::to_stdvec(&transaction.get_knowledge()?)?);
        let id = u64::from_be_bytes(std::array::from_fn(|index| digest[index]));
        self.validate()?;
        let (write_count, mut suffixes) = (writes.len(), Vec::from_iter(self.list_suffixes()));
        for (index, (key, value)) in writes.enumerate() {
            if check_removal(transaction, key, value)? {
                suffixes.push(format!("{REMOVAL_MARK}{}", write_count - 1 - index));
            }
        }
        suffixes.iter().enumerate().try_for_each(|(index, suffix)| {
            let count = write_count + suffixes.len() - 1 - index;
            system::delete_value(
                transaction,
                &format!("{WRITE_PREFIX}{id:0ID_DIGITS$x}{count:0COUNT_DIGITS$x}{suffix}"),
            )
        })
    }

    /// Reports whether a device's write that has the rights `replacing` is allowed wherever its earlier write of the same
    /// key, with the rights `replaced`, is. If not, the authority may need the earlier value for a marker.
    pub fn includes_rights(replacing: Option<&Self>, replaced: Option<&Self>) -> bool {
        replacing.is_none() || replacing == replaced
    }
}

/// Follows the declarations in a sequence of writes.
#[derive(Debug, Default)]
pub struct DelegationScope {
    /// The last write that `delegation` covers.
    last_version: Version,
    delegation: Option<Delegation>,
    /// For each write that removes a value, the number of covered writes after it.
    removals: FxHashSet<u64>,
}

impl DelegationScope {
    /// Call it with every write, in order. Returns the rights that were declared for it.
    pub fn visit_write(&mut self, &WriteHeader { key, version, .. }: &WriteHeader<'_>) -> Option<Delegation> {
        if let Some((count, suffix)) = parse_declaration(key) {
            let last_version = Version { sequence: version.sequence.saturating_add(count), ..version };
            if self.last_version != last_version {
                *self = Self { last_version, ..Self::default() };
            }
            Delegation::add_suffix(&mut self.delegation, Some(suffix));
            self.removals.extend(suffix.strip_prefix(REMOVAL_MARK).and_then(|count| count.parse::<u64>().ok()));
        }
        let is_covered = version.actor == self.last_version.actor && version.sequence <= self.last_version.sequence;
        let delegation = self.delegation.as_ref().filter(|_| is_covered)?.clone();
        let removes_value = self.removals.contains(&(self.last_version.sequence - version.sequence));
        Some(Delegation { removes_value, ..delegation })
    }
}

fn parse_declaration(key: &str) -> Option<(u64, &str)> {
    let (count, suffix) = key.strip_prefix(WRITE_PREFIX)?.get(ID_DIGITS..)?.split_at_checked(COUNT_DIGITS)?;
    Some((u64::from_str_radix(count, 16).ok()?, suffix))
}

pub fn validate_allowed_prefix(prefix: &str) -> Result<()> {
    limits::validate_size("an allowed prefix", prefix.len(), MAX_ALLOWED_PREFIX_BYTES)?;
    limits::validate_prefix(prefix)
}
