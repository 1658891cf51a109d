//! Resolves each version that a read returned to the write that created it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Household, ObservedItem, Status};
use crate::history::{Item, ValueHash, Version};
use crate::report::{Category, Report};

pub struct VersionResolver<'a> {
    key_indexes: FxHashMap<&'a str, usize>,
    by_version: FxHashMap<(usize, Version), usize>,
    /// Rejected writes, and writes whose version the client was not told.
    by_value: FxHashMap<(usize, Option<ValueHash>), SmallVec<[usize; 1]>>,
}

fn is_copied_value(household: &Household, key: usize, value: Option<ValueHash>, time_ns: u64) -> bool {
    household.may_have_copy(key, time_ns)
        && household.writes.iter().any(|write| {
            (write.key, write.value) == (key, value)
                && household.transactions[write.transaction].status != Status::Rejected
        })
}

impl<'a> VersionResolver<'a> {
    pub fn new(household: &Household, key_indexes: FxHashMap<&'a str, usize>, report: &mut Report) -> Self {
        let mut resolver = Self { key_indexes, by_version: FxHashMap::default(), by_value: FxHashMap::default() };
        let mut owners = FxHashMap::default();
        for (index, write) in household.writes.iter().enumerate() {
            match write.version.filter(|_| household.get_transaction(index).status != Status::Rejected) {
                Some(version) => {
                    resolver.by_version.insert((write.key, version), index);
                    if owners.insert(version, write.transaction).is_some_and(|owner| owner != write.transaction) {
                        let message = format!("{} reuses a version", household.describe_write(index));
                        report.add_finding(Category::P1, message);
                    }
                }
                None => resolver.by_value.entry((write.key, write.value)).or_default().push(index),
            }
        }
        resolver
    }

    /// Resolves the items of `read`, and reports those that no correct store returns.
    pub fn resolve_items(
        &mut self,
        household: &mut Household,
        read: usize,
        items: &[Item],
        report: &mut Report,
    ) -> Vec<ObservedItem> {
        let mut observed_items = Vec::with_capacity(items.len());
        for item in items.iter().filter(|item| !item.versions.is_empty()) {
            let mut errors = Vec::new();
            let key = self.key_indexes.get(item.key.as_str()).copied();
            match key.filter(|key| household.reads[read].keys.contains(key)) {
                Some(key) => observed_items.extend(self.resolve_item(household, read, key, item, &mut errors)),
                None => errors.push((Category::P1, "no client wrote this key within the selector".to_owned())),
            }
            for (category, error) in errors {
                let message = format!("{} returned {:?}: {error}", household.describe_read(read), item.key);
                report.add_finding(category, message);
            }
        }
        observed_items.sort_unstable_by_key(|item| item.key);
        observed_items
    }

    fn resolve_item(
        &mut self,
        household: &mut Household,
        read: usize,
        key: usize,
        item: &Item,
        errors: &mut Vec<(Category, String)>,
    ) -> Option<ObservedItem> {
        let has_put = item.versions.iter().any(|(_, value)| value.is_some());
        let is_conflict = has_put && item.versions.len() > 1;
        let has_implicit_marker = has_put && item.conflict && !is_conflict && household.may_have_marker(key);
        if item.conflict != is_conflict && !has_implicit_marker {
            errors.push((Category::P1, format!("conflict is {} for versions {:?}", item.conflict, item.versions)));
        }
        let mut observed =
            ObservedItem { key, conflict: item.conflict, writes: SmallVec::new(), has_marker: has_implicit_marker };
        for (index, &(version, value)) in item.versions.iter().enumerate() {
            if item.versions[..index].iter().any(|(other, _)| *other == version) {
                errors.push((Category::P1, format!("{version:?} is listed twice")));
            }
            match self.resolve_version(household, key, version, value, household.reads[read].end_ns) {
                Ok(write) if household.get_transaction(write).start_ns > household.reads[read].end_ns => {
                    errors.push((Category::P2, format!("{} had not started", household.describe_write(write))));
                }
                Ok(write) if household.writes[write].value != value => {
                    errors.push((Category::P1, format!("{} has another value", household.describe_write(write))));
                    observed.writes.push(write);
                }
                Ok(write) => observed.writes.push(write),
                Err(_) if value.is_none() && household.may_have_marker(key) => observed.has_marker = true,
                Err(_) if is_copied_value(household, key, value, household.reads[read].end_ns) => {
                    observed.has_marker = true
                }
                Err(error) => errors.push(error),
            }
        }
        has_put.then_some(observed)
    }

    fn resolve_version(
        &mut self,
        household: &mut Household,
        key: usize,
        version: Version,
        value: Option<ValueHash>,
        time_ns: u64,
    ) -> Result<usize, (Category, String)> {
        if let Some(&write) = self.by_version.get(&(key, version)) {
            return Ok(write);
        }
        let is_rewrite = |write: &usize| (household.writes[*write].key, household.writes[*write].value) == (key, value);
        if let Some(write) = household
            .losses
            .iter_rewritten()
            .find(is_rewrite)
            .filter(|_| value.is_some() && household.losses.is_key_affected(key, super::GATE, time_ns))
        {
            return Ok(write);
        }
        let mut candidates = self.by_value.get(&(key, value)).cloned().unwrap_or_default();
        // A delete has no value to tell it from a marker, so a second commit claims none that may be one.
        candidates.retain(|&mut write| {
            value.is_some() || !household.repetitions.is_waived(write) || !household.may_have_marker(key)
        });
        let is_rejected = |write: usize| household.get_transaction(write).status == Status::Rejected;
        let unresolved =
            candidates.iter().find(|&&write| !is_rejected(write) && household.writes[write].version.is_none());
        if let Some(&write) = unresolved {
            household.writes[write].version = Some(version);
            self.by_version.insert((key, version), write);
            return Ok(write);
        }
        let Some(&write) = candidates.iter().min_by_key(|&&write| is_rejected(write)) else {
            return Err((Category::P1, format!("no client wrote {version:?}")));
        };
        let (category, cause) = match (household.get_transaction(write).action, is_rejected(write)) {
            (Some(_), true) => (Category::P5, "was refused"),
            (Some(_), false) => (Category::P3, "was applied twice"),
            (None, true) => (Category::P1, "failed"),
            (None, false) => (Category::P1, "was applied twice"),
        };
        Err((category, format!("{} {cause}", household.describe_write(write))))
    }
}
