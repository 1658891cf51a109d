//! The workload of the kind `policy`: the operator protects one prefix after another, and the devices write to them.
//!
//! Each write has a key of its own, and each policy keeps the earlier prefixes, so a write's final state has one cause.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use homestate::{Role, Store};
use homestate_core::{
    Position,
    contract::{self, Policy, Writers},
    request::{ChangeId, Request, Response},
    view::ItemView,
};
use rand::Rng as _;

use super::{cloud::Cloud, household::Household, operator::OperatorRequest, reference::ReferenceLog, workload::POLICY};

/// The history omits these keys, because its checker knows no `writers`.
pub const PROTECTED_PREFIX: &str = "protected/";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Expectation {
    /// Its store has downloaded it before the operator asked to protect its prefix.
    Accepted,
    /// A store had the policy that protects its prefix when it was saved.
    Flagged,
    Either,
}

#[derive(Debug)]
struct SavedWrite {
    store_index: usize,
    prefix_index: usize,
    key: String,
    expectation: Expectation,
    /// A replaced cluster was running when it was saved.
    has_old_cluster: bool,
    /// The positions at which stores have had it. Empty unless `has_old_cluster`, and it is expected to be flagged.
    downloaded_positions: BTreeSet<Position>,
}

impl SavedWrite {
    /// Returns the name of an event if a replaced cluster has stored the write unflagged in `replaced` while its own policy allowed it,
    /// and a store has downloaded it from there. Only then may it stay unflagged.
    fn find_acceptance(&self, replaced: &ReferenceLog) -> Result<Option<&'static str>> {
        let item = replaced.log.iter_items().find(|item| item.key == self.key && !item.is_conflict());
        let Some(live) = item.as_ref().and_then(|item| item.versions.first()) else { return Ok(None) };
        let Some(position) = live.position.filter(|position| self.downloaded_positions.contains(position)) else {
            return Ok(None);
        };
        let log = &mut replaced.replay_before(position)?;
        Ok((contract::get_policy(log)?.writers.len() <= self.prefix_index)
            .then_some("policy.accepted_under_old_policy"))
    }
}

#[derive(Default)]
pub struct Policies {
    /// The number of prefixes that the last requested policy protects.
    prefix_count: usize,
    /// Drawn at the first step.
    changes_in_holds: Option<bool>,
    request: Option<OperatorRequest>,
    writes: Vec<SavedWrite>,
}

fn build_prefix(index: usize) -> String {
    format!("{PROTECTED_PREFIX}{index}/")
}

fn count_protected_prefixes(store: &Store) -> Result<usize> {
    Ok(store.read(|view| Ok(contract::get_policy(view)?))?.writers.len())
}

impl Household {
    pub(super) fn run_policy_clients(&mut self, cloud: &mut Cloud) -> Result<()> {
        let policies = &mut self.policies;
        for write in policies.writes.iter_mut().filter(|write| write.prefix_index >= policies.prefix_count) {
            let item = self.devices[write.store_index].store.get(&write.key)?.item;
            if item.versions.iter().any(|live| live.position.is_some()) {
                write.expectation = Expectation::Accepted;
            }
        }
        let random = &mut self.random;
        let changes_in_holds = *self.policies.changes_in_holds.get_or_insert_with(|| random.random());
        let may_change = changes_in_holds || !self.is_held(cloud)?;
        self.policies.request.take_if(|_| !may_change);
        match self.policies.request.as_mut().map(|request| request.poll_response(cloud)).transpose()? {
            Some(Some(Response::Outdated { .. })) => self.send_policy(cloud)?,
            Some(Some(_)) => self.policies.request = None,
            None if may_change && self.random.random_bool(0.05) => {
                self.history.count_event("policy.change");
                self.policies.prefix_count += 1;
                self.send_policy(cloud)?;
            }
            _ => {}
        }
        if self.random.random_bool(0.5) { self.save_protected_write(cloud) } else { Ok(()) }
    }

    fn send_policy(&mut self, cloud: &mut Cloud) -> Result<()> {
        let mut policy: Policy = serde_json::from_str(POLICY)?;
        let writers = Writers { roles: Vec::new(), members: vec!["nobody".to_owned()] };
        policy.writers.extend((0..self.policies.prefix_count).map(|index| (build_prefix(index), writers.clone())));
        let previous_id = Some(ChangeId::read_last_id(cloud.cluster.reference.get_log(self.id))?);
        let change = ChangeId { id: self.random.random(), previous_id };
        let request = Request::Change(change, Box::new(contract::Request::SetPolicy(policy)));
        let generation = (self.policies.changes_in_holds == Some(false)).then_some(cloud.cluster.generation);
        self.policies.request = Some(OperatorRequest::send_to(generation, Role::Owner, self.id, request, cloud));
        Ok(())
    }

    /// A store writes to the first prefix that its policy allows.
    fn save_protected_write(&mut self, cloud: &mut Cloud) -> Result<()> {
        let counts = self.devices.iter().map(|device| count_protected_prefixes(&device.store));
        let (counts, store_index) =
            (counts.collect::<Result<Vec<_>>>()?, self.random.random_range(0..self.devices.len()));
        let prefix_index = counts[store_index];
        let key = format!("{}{}", build_prefix(prefix_index), self.policies.writes.len());
        self.history.log(format_args!("store {store_index} puts {key}, and the stores protect {counts:?} prefixes"));
        self.devices[store_index].revision += 1;
        self.devices[store_index].store.put(&key, "value")?;
        let known_count = counts.into_iter().fold(0, usize::max);
        if prefix_index < known_count
            && contract::get_policy(cloud.cluster.reference.get_log(self.id))?.writers.len() <= prefix_index
        {
            self.history.count_event("policy.write_against_lost_policy");
        }
        let expectation = if prefix_index < known_count { Expectation::Flagged } else { Expectation::Either };
        self.policies.writes.push(SavedWrite {
            store_index,
            prefix_index,
            key,
            expectation,
            has_old_cluster: cloud.has_old_cluster(),
            downloaded_positions: BTreeSet::new(),
        });
        Ok(())
    }

    /// Runs in each step, because a rewind removes the position of a write that a store has downloaded.
    pub(super) fn record_protected_downloads(&mut self) -> Result<()> {
        let is_tracked = |write: &&mut SavedWrite| write.has_old_cluster && write.expectation == Expectation::Flagged;
        for write in self.policies.writes.iter_mut().filter(is_tracked) {
            for device in &self.devices {
                let item = device.store.get(&write.key)?.item;
                write.downloaded_positions.extend(item.versions.iter().filter_map(|live| live.position));
            }
        }
        Ok(())
    }

    fn find_old_acceptance(&self, cloud: &Cloud, write: &SavedWrite) -> Result<Option<&'static str>> {
        for logs in cloud.lost_logs.values() {
            if let Some(event_name) = write.find_acceptance(&logs.replaced.households[&self.id])? {
                return Ok(Some(event_name));
            }
        }
        Ok(None)
    }

    pub(super) fn check_protected_writes(&mut self, cloud: &mut Cloud) -> Result<()> {
        // A put from below the purge horizon is flagged too.
        let may_purge = cloud.storage_options.retained_tombstone_count == 1;
        for write in &self.policies.writes {
            let item = cloud.cluster.reference.get_log(self.id).get_item(&write.key)?;
            ensure!(item.iter_values().eq(["value"]), "{write:?} ends as {item:?}");
            for device in &self.devices {
                let stored = device.store.get(&write.key)?.item;
                ensure!(
                    stored.get_version_ids() == item.get_version_ids(),
                    "a store has {stored:?}, and the cloud {item:?}"
                );
            }
            let (is_flagged, event_name) = match write.expectation {
                Expectation::Accepted if !may_purge => (false, "checked.accepted_write_count"),
                Expectation::Flagged => match self.find_old_acceptance(cloud, write)? {
                    Some(_) if item.is_conflict() => continue,
                    Some(event_name) => (false, event_name),
                    None => (true, "checked.forbidden_write_count"),
                },
                _ => continue,
            };
            ensure!(item.is_conflict() == is_flagged, "{write:?} ends as {item:?}");
            self.history.count_event(event_name);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{contract::StoredPolicy, system};

    use super::*;

    #[test]
    fn replaced_cluster_excuses_only_a_downloaded_write_that_its_policy_allowed() {
        let is_excused = |is_policy_first: bool, is_downloaded: bool| {
            let (key, mut replaced) = (format!("{}0", build_prefix(0)), ReferenceLog::default());
            let writers = [(build_prefix(0), Writers { roles: Vec::new(), members: vec!["nobody".to_owned()] })].into();
            let stored = StoredPolicy { set_at_ms: 0, policy: Policy { writers, ..Policy::default() } };
            let policy = system::encode_value(&stored).unwrap();
            if is_policy_first {
                replaced.append_put(contract::POLICY_KEY, &policy);
            }
            let position = replaced.append_put(&key, b"value");
            if !is_policy_first {
                replaced.append_put(contract::POLICY_KEY, &policy);
            }
            let write = SavedWrite {
                store_index: 0,
                prefix_index: 0,
                key,
                expectation: Expectation::Flagged,
                has_old_cluster: true,
                downloaded_positions: is_downloaded.then_some(position).into_iter().collect(),
            };
            write.find_acceptance(&replaced).unwrap().is_some()
        };
        assert_eq!([is_excused(false, true), is_excused(true, true), is_excused(false, false)], [true, false, false]);
    }
}
