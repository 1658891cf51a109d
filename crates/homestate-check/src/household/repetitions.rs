//! The writes that a restore made the cloud store under several versions. Any one of them stands for the others.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Household, Status};
use crate::history::Replica;

#[derive(Default)]
pub struct Repetitions {
    /// By write: the others of its group.
    others: FxHashMap<usize, Vec<usize>>,
    keys: FxHashSet<usize>,
    /// The cloud service's writes. Unlike those of a waived commit, they must take effect once.
    service_writes: FxHashSet<usize>,
    /// The attempts that a store uploaded to a restored cloud.
    reported_writes: FxHashSet<usize>,
}

impl Repetitions {
    /// Groups each of `repeated_writes` with the cloud's saved write of the same key and value.
    pub fn group_service_writes(household: &Household, repeated_writes: &[(usize, bool)]) -> Self {
        let mut repetitions = Self::default();
        for &(repeated, was_reported) in repeated_writes {
            let (key, value) = (household.writes[repeated].key, household.writes[repeated].value);
            let saved = household.writes.iter().position(|write| {
                let transaction = &household.transactions[write.transaction];
                (write.key, write.value, transaction.client, transaction.status)
                    == (key, value, Replica::Cloud, Status::Saved)
            });
            if let Some(saved) = saved {
                repetitions.add_repetition(key, saved, repeated);
                repetitions.service_writes.extend([saved, repeated]);
                repetitions.reported_writes.extend(was_reported.then_some(repeated));
            }
        }
        repetitions
    }

    pub fn add_repetition(&mut self, key: usize, original: usize, repetition: usize) {
        let group: Vec<_> = self.iter_others(original).chain([original]).collect();
        group.iter().for_each(|&write| self.others.entry(write).or_default().push(repetition));
        self.others.insert(repetition, group);
        self.keys.insert(key);
    }

    pub fn iter_others(&self, write: usize) -> impl Iterator<Item = usize> {
        self.others.get(&write).into_iter().flatten().copied()
    }

    /// As [`Self::iter_others`], if `write` is the cloud service's.
    pub fn iter_other_attempts(&self, write: usize) -> impl Iterator<Item = usize> {
        self.iter_others(write).filter(|other| self.service_writes.contains(other))
    }

    /// Returns true for a write of a waived commit. A history does not say which of its versions a replica held.
    pub fn is_waived(&self, write: usize) -> bool {
        self.others.contains_key(&write) && !self.service_writes.contains(&write)
    }

    pub fn was_reported(&self, write: usize) -> bool {
        self.reported_writes.contains(&write)
    }

    pub fn is_key_affected(&self, key: usize) -> bool {
        self.keys.contains(&key)
    }
}
