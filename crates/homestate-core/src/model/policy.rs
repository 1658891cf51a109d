//! The household's policy: the terms of each action kind, and who may write each key prefix.

use std::{collections::BTreeMap, fmt, marker::PhantomData};

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, de};

use super::{
    ApprovalRule, Consistency, Executor, Submission, action::validate_name, version_1::PolicyV1, version_2::PolicyV2,
};
use crate::{
    Error, Principal, Result, Role, Version,
    item::{LiveVersion, PreparedWrite},
    limits,
    model::budget::validate_budget_name,
    system::{self, SystemKey},
    token::is_under_prefix,
    view::{ItemView, Transaction},
};

pub const POLICY_KEY: &str = SystemKey::Policy.get_key();
const REPLACED_POLICY_PREFIX: &str = SystemKey::ReplacedPolicy.get_prefix();
/// Only an owner puts an item under this prefix. Any member may delete one.
pub const GRANT_PREFIX: &str = "grant/";
/// Stands for every kind that the policy does not list.
const ANY_KIND: &str = "*";
/// The gate decodes the policy for each action.
const MAX_POLICY_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// A kind that is not listed follows the entry `"*"`, and is refused if there is none.
    #[serde(deserialize_with = "deserialize_unique_keys")]
    pub kinds: BTreeMap<String, KindPolicy>,
    /// By key prefix. A write must be allowed by every prefix that matches its key.
    #[serde(deserialize_with = "deserialize_unique_keys")]
    pub writers: BTreeMap<String, Writers>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct KindPolicy {
    /// The weakest allowed class.
    pub consistency: Consistency,
    /// Keys, and prefixes (which end in `/`), that the action's reads must cover.
    pub required_reads: Vec<String>,
    /// A key that must have exactly one live version, a put.
    pub grant: Option<String>,
    /// The only budget from which the kind may spend. Like `max_amount`, it makes `spend` mandatory.
    pub budget: Option<String>,
    pub max_amount: Option<u64>,
    /// `None` allows every role.
    pub roles: Option<Vec<Role>>,
    /// The expiry of an action that states none.
    pub expires_in_s: Option<u64>,
    /// Members, each standing for all of their devices, that are added to each action's `fresh_from`.
    pub fresh_from: Vec<String>,
    /// The greatest age of the local copy at which the kind runs without the gate.
    pub max_staleness_s: Option<u64>,
    /// The executor that the kind must have, and its default.
    pub executor: Option<Executor>,
    pub approval: Option<Box<ApprovalRule>>,
}

/// A principal may write if its role or its member is listed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Writers {
    pub roles: Vec<Role>,
    pub members: Vec<String>,
}

/// Of concurrent versions, the one that was set last wins.
#[derive(Debug, Serialize, Deserialize)]
pub struct StoredPolicy {
    pub set_at_ms: i64,
    pub policy: Policy,
}

/// A version of the policy that was replaced during a restore hold, and its value.
#[derive(Serialize, Deserialize)]
struct ReplacedPolicy(Version, Bytes);

impl system::SystemValue for ReplacedPolicy {}

impl StoredPolicy {
    /// Replaces every live policy with this one.
    pub fn write(&self, transaction: &mut dyn Transaction) -> Result<()> {
        if crate::restore::get_awaited_devices(transaction)?.is_some() {
            Self::save_replaced(transaction)?;
        } else {
            crate::restore::RuleMarkers::delete_records(transaction)?;
        }
        system::write_value(transaction, POLICY_KEY, self)
    }

    /// Keeps the live policies. A store may yet report writes of an earlier hold that one of them forbids.
    fn save_replaced(transaction: &mut dyn Transaction) -> Result<()> {
        for LiveVersion { version, value, .. } in transaction.get_item(POLICY_KEY)?.versions {
            let key = format!("{REPLACED_POLICY_PREFIX}{version}");
            value.map_or(Ok(()), |value| system::write_value(transaction, &key, &ReplacedPolicy(version, value)))?;
        }
        Ok(())
    }

    /// Returns the live policies and those that a hold has replaced, of the versions that `is_selected` accepts.
    pub fn list_versions(view: &mut dyn ItemView, mut is_selected: impl FnMut(Version) -> bool) -> Result<Vec<Self>> {
        let live = view.get_item(POLICY_KEY)?.versions.into_iter();
        let mut values = Vec::from_iter(live.filter_map(|live| Some(ReplacedPolicy(live.version, live.value?))));
        for item in view.list_items(REPLACED_POLICY_PREFIX, None, usize::MAX)? {
            // A decoding error would repeat in each round of a reupload, and block the household.
            values.extend(item.iter_values().filter_map(|value| system::decode_value(value).ok()));
        }
        let selected = values.iter().filter(|ReplacedPolicy(version, _)| is_selected(*version));
        Ok(selected.filter_map(|ReplacedPolicy(_, value)| system::decode_value(value).ok()).collect())
    }

    pub fn merge(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |stored| stored.set_at_ms)
    }
}

impl system::SystemValue for StoredPolicy {
    const FORMAT_VERSION: u8 = 3;

    fn decode_older(version: u8, document: &[u8]) -> Result<Self> {
        let (set_at_ms, document) = postcard::take_from_bytes(document)?;
        let policy = match version {
            1 => postcard::from_bytes::<PolicyV1>(document)?.into(),
            _ => postcard::from_bytes::<PolicyV2>(document)?.into(),
        };
        Ok(Self { set_at_ms, policy })
    }
}

/// Rejects a key that is listed twice, of which a plain map would keep the last entry.
fn deserialize_unique_keys<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, T>, D::Error> {
    struct UniqueKeys<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for UniqueKeys<T> {
        type Value = BTreeMap<String, T>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a map")
        }

        fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut map = BTreeMap::new();
            while let Some((key, value)) = entries.next_entry::<String, T>()? {
                if map.contains_key(&key) {
                    return Err(de::Error::custom(format!("{key:?} is listed twice")));
                }
                map.insert(key, value);
            }
            Ok(map)
        }
    }

    deserializer.deserialize_map(UniqueKeys(PhantomData))
}

impl KindPolicy {
    pub fn needs_approval(&self, spend: Option<&super::Spend>) -> bool {
        self.approval.as_ref().is_some_and(|rule| rule.applies_to(spend))
    }
}

impl Policy {
    pub fn validate(&self) -> Result<()> {
        limits::validate_size("policy", postcard::to_stdvec(self)?.len(), MAX_POLICY_BYTES)?;
        self.writers.keys().try_for_each(|prefix| limits::validate_prefix(prefix))?;
        for (kind, terms) in &self.kinds {
            validate_name("a kind", kind)?;
            terms.required_reads.iter().chain(&terms.grant).try_for_each(|key| limits::validate_key(key))?;
            if terms.executor == Some(Executor::Default) {
                return Err(Error::InvalidInput(format!(
                    "the executor of kind {kind:?} must be none, device or cloud"
                )));
            }
            terms.approval.iter().try_for_each(|rule| rule.validate())?;
            terms.budget.as_deref().map(validate_budget_name).transpose()?;
            terms.fresh_from.iter().try_for_each(|member| validate_name("a fresh_from member", member))?;
        }
        Ok(())
    }

    pub(crate) fn get_kind(&self, kind: &str) -> Option<&KindPolicy> {
        self.kinds.get(kind).or_else(|| self.kinds.get(ANY_KIND))
    }

    /// Reports for each action of a group whether it needs an approval. The spends under equal rules count together,
    /// because they commit together.
    pub fn list_approval_needs(&self, group: &[&Submission]) -> Vec<bool> {
        let find_rule = |submission: &Submission| self.get_kind(&submission.kind)?.approval.as_deref();
        let get_amount = |submission: &Submission| submission.spend.as_ref().map_or(0, |spend| spend.amount);
        let rules = Vec::from_iter(group.iter().map(|submission| find_rule(submission)));
        let needs_approval = |(submission, rule): (&&Submission, &Option<&ApprovalRule>)| {
            let Some(rule) = *rule else { return false };
            let counted = group.iter().zip(&rules).filter(|(_, other)| **other == Some(rule));
            let total = counted.map(|(other, _)| get_amount(other)).fold(0, u64::saturating_add);
            rule.applies_to(submission.spend.as_ref()) || (get_amount(submission) > 0 && Some(total) > rule.above)
        };
        group.iter().zip(&rules).map(needs_approval).collect()
    }

    /// Removes and returns the terms of `kind`.
    pub fn take_kind(&mut self, kind: &str) -> Option<KindPolicy> {
        self.kinds.remove(kind).or_else(|| self.kinds.remove(ANY_KIND))
    }

    /// Reports whether [`Self::find_write_violation`] depends on the writer of `key`.
    pub fn is_restricted(&self, key: &str) -> bool {
        key.starts_with(GRANT_PREFIX) || self.writers.keys().any(|prefix| is_under_prefix(key.as_bytes(), prefix))
    }

    pub(crate) fn is_grant(&self, key: &str) -> bool {
        key.starts_with(GRANT_PREFIX) || self.kinds.values().any(|kind| kind.grant.as_deref() == Some(key))
    }

    /// Reports whether an action of some kind must read `key`.
    pub fn is_required_read(&self, key: &str) -> bool {
        let covers_key = |name: &String| key == name || (name.ends_with('/') && key.starts_with(name));
        self.kinds.values().flat_map(|kind| &kind.required_reads).any(covers_key)
    }

    /// As [`Self::is_restricted`], also for a delegated write.
    pub fn may_forbid_write(&self, key: &str) -> bool {
        self.is_restricted(key) || self.is_grant(key) || self.is_required_read(key)
    }

    /// Describes why `principal` may not put or delete `key`.
    pub fn find_write_violation(&self, principal: &Principal, key: &str, is_delete: bool) -> Option<String> {
        if key.starts_with(GRANT_PREFIX) {
            if is_delete {
                return None;
            }
            if principal.role != Role::Owner {
                return Some(format!("only an owner may put the grant {key:?}"));
            }
        }
        let (prefix, _) = self.writers.iter().find(|(prefix, writers)| {
            is_under_prefix(key.as_bytes(), prefix)
                && !writers.roles.contains(&principal.role)
                && !writers.members.contains(&principal.member)
        })?;
        Some(format!("the policy does not list member {:?} as a writer of {prefix:?}", principal.member))
    }

    /// Describes the first of `writes` that `principal` may not make.
    pub(crate) fn find_forbidden_write(&self, principal: &Principal, writes: &[PreparedWrite]) -> Option<String> {
        writes.iter().find_map(|write| self.find_write_violation(principal, &write.key, write.value.is_none()))
    }
}

/// Returns the household's policy, which is empty until an owner sets one.
pub fn get_policy(view: &mut dyn ItemView) -> Result<Policy> {
    Ok(find_policy(view)?.unwrap_or_default())
}

/// Returns the live policies, also the outranked ones, and those that a hold has replaced.
pub fn list_policies(view: &mut dyn ItemView) -> Result<Vec<Policy>> {
    Ok(StoredPolicy::list_versions(view, |_| true)?.into_iter().map(|stored| stored.policy).collect())
}

/// Returns `None` if no owner has set a policy.
pub(crate) fn find_policy(view: &mut dyn ItemView) -> Result<Option<Policy>> {
    let stored = match system::read_value(view, POLICY_KEY, StoredPolicy::merge)? {
        None => view.read_initial_policy()?.map(|value| system::decode_value(&value)).transpose()?,
        stored => stored,
    };
    Ok(stored.map(|stored| stored.policy))
}

pub fn get_kind_policy(view: &mut dyn ItemView, kind: &str) -> Result<Option<KindPolicy>> {
    Ok(get_policy(view)?.take_kind(kind))
}

/// Checks that `principal` may make these user writes. Called before the local save.
pub fn check_write_permission(view: &mut dyn ItemView, principal: &Principal, writes: &[PreparedWrite]) -> Result<()> {
    let mut violation = get_policy(view)?.find_forbidden_write(principal, writes);
    for write in writes {
        violation = violation.or(crate::scope::find_write_violation(view, principal, &write.key)?);
    }
    violation.map_or(Ok(()), |description| Err(Error::PermissionDenied(description)))
}
