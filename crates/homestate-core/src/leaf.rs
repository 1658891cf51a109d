//! Leaves: replicas that hold only the keys of their subscription.
//!
//! A leaf receives only what is archived, so no restore from the archive rewinds it. It is therefore never active, and
//! never uploads or serves its log. Writes without a position reach it unfiltered, and it relays all.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Error, Position, Result,
    model::ActionId,
    system::{self, SystemKey, SystemValue},
    token::is_under_prefix,
    view::ItemView,
};

/// A leaf keeps this many of the actor table's last changes.
pub const MAX_ACTOR_CHANGES: usize = 256;
/// Bounds the keys and values of other devices' pending writes on a leaf.
pub const MAX_RELAYED_BYTES: usize = 128 << 10;
/// Bounds a subscription, which every `Hello` carries.
pub const MAX_PREFIX_COUNT: usize = 64;
pub const LEAVES_KEY: &str = SystemKey::Leaves.get_key();

/// Key prefixes, none of which is under another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixSet(Vec<String>);

impl FromIterator<String> for PrefixSet {
    fn from_iter<T: IntoIterator<Item = String>>(prefixes: T) -> Self {
        let mut set = Self::default();
        for prefix in BTreeSet::from_iter(prefixes) {
            if !set.covers(&prefix) {
                set.0.push(prefix);
            }
        }
        set
    }
}

impl PrefixSet {
    /// Reports whether the set has `name` and every key that starts with it.
    pub fn covers(&self, name: &str) -> bool {
        self.iter().any(|prefix| is_under_prefix(name.as_bytes(), prefix))
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Returns the prefixes of the keys that both sets have.
    pub fn intersect(&self, other: &Self) -> Self {
        let shared = self.iter().filter(|prefix| other.covers(prefix));
        shared.chain(other.iter().filter(|prefix| self.covers(prefix))).map(str::to_owned).collect()
    }
}

/// Selects the writes of the log that one leaf receives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafFilter {
    pub device: DeviceId,
    pub prefixes: PrefixSet,
}

impl LeafFilter {
    /// Reports whether the leaf receives a write to `key` by the device `author`.
    pub fn matches(&self, key: &str, author: DeviceId) -> bool {
        use SystemKey::*;
        let Some(kind) = SystemKey::find(key) else { return self.prefixes.covers(key) };
        match kind {
            Action | HeldContent | Verdict | Relations | SuccessWrites | Predecessors | AcknowledgedByCopy
            | AcknowledgedByAction | ReportedWrites | LostReport => {
                ActionId::parse_prefixed_key(kind.get_prefix(), key).is_some_and(|id| id.device == self.device)
            }
            // Their keys are hashes or versions, and only their writers read them.
            Receipt | Overwrites | RequestTag => author == self.device,
            // The gate's version is the cloud's, so the leaf writes its own with each commit, in `restore_decision`. It
            // must hold that version to upload it again after a restore that has lost it.
            IdempotencyKey => author == self.device,
            SuccessIndex => key.starts_with(&format!("{}{}/", kind.get_prefix(), self.device)),
            LeafSummaries => key.starts_with(&build_summary_root(self.device)),
            Invite | ExternalId | Outbox | Effect | EffectRetry | Watch | WatchQueue | Summaries | Delegation
            | ReplacedValue | SeenCommits => false,
            _ => true,
        }
    }
}

/// How a leaf's next download relates to the log that it shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeafMode {
    /// The download continues at the leaf's cursor.
    #[default]
    Following,
    /// The subscription has grown. A staged catch-up from position 0 replaces the log, and ends at or past the cursor.
    Reloading,
    /// As `Reloading`, but the cloud has lost the cursor. Until the catch-up has ended, the leaf uploads only its report.
    Diverged,
}

/// What a leaf asks of a sender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafRequest {
    pub filter: LeafFilter,
    pub mode: LeafMode,
    /// The leaf compares the download with an earlier log, so it needs more than [`MAX_ACTOR_CHANGES`].
    pub needs_all_actors: bool,
    /// Counts the leaf's changes of `filter` and its divergences. Each ends its sessions.
    pub revision: u64,
}

/// The devices that are leaves. Only the authority holds the item.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves(pub BTreeSet<DeviceId>);

impl SystemValue for Leaves {}

/// Returns the key of the root of the summaries that the leaf `device` receives.
pub fn build_summary_root(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::LeafSummaries.get_prefix())
}

pub fn read_leaves(view: &mut (impl ItemView + ?Sized)) -> Result<Leaves> {
    Ok(system::read_first_value(view, LEAVES_KEY)?.unwrap_or_default())
}

/// Returns the position of the oldest of the last [`MAX_ACTOR_CHANGES`] changes at `positions`, or 0 if there are fewer.
/// A leaf knows every actor's highest sequence that has this position or a later one.
pub fn find_actor_horizon(positions: impl IntoIterator<Item = Position>) -> Position {
    let mut positions = Vec::from_iter(positions);
    match positions.len().checked_sub(MAX_ACTOR_CHANGES) {
        Some(index) => *positions.select_nth_unstable(index).1,
        None => 0,
    }
}

/// Returns the error of a read or a write of `subject`, a key, a prefix or a scope that a leaf does not hold.
pub fn build_unsubscribed_error(subject: &str, is_requested: bool, prefixes: &BTreeSet<String>) -> Error {
    Error::InvalidInput(match is_requested {
        true => format!("this leaf holds {subject} only after its next sync, with which the subscription takes effect"),
        false => format!(
            "{subject} is not wholly within this leaf's subscription, whose prefixes of the default scope are {:?}; \
             subscribe to it, and sync",
            Vec::from_iter(prefixes)
        ),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_set(prefixes: &[&str]) -> PrefixSet {
        prefixes.iter().map(|prefix| (*prefix).to_owned()).collect()
    }

    #[test]
    fn a_set_covers_only_names_that_are_wholly_within_it() {
        let set = build_set(&["rule/", "rule/travel/", "list"]);
        assert_eq!(set, build_set(&["list", "rule/"]));
        assert_eq!(
            ["rule/a", "rule/", "lists", "rule", ""].map(|name| set.covers(name)),
            [true, true, true, false, false]
        );
        assert_eq!(set.intersect(&build_set(&["rule/travel/", "l"])), build_set(&["list", "rule/travel/"]));
    }

    #[test]
    fn a_leaf_receives_only_its_own_actions() {
        let filter = LeafFilter { device: DeviceId(7), prefixes: build_set(&[""]) };
        // The last two contain an action's values and its result.
        for kind in [SystemKey::Action, SystemKey::ReportedWrites, SystemKey::LostReport] {
            let matches_action = |device| {
                let key = ActionId::new("trip", DeviceId(device)).build_key(kind.get_prefix());
                filter.matches(&key, DeviceId::CLOUD)
            };
            assert_eq!([7, 8].map(matches_action), [true, false], "{kind:?}");
        }
        let kinds = [SystemKey::Policy, SystemKey::Summaries];
        assert_eq!(kinds.map(|kind| filter.matches(kind.get_key(), DeviceId::CLOUD)), [true, false]);
    }
}
