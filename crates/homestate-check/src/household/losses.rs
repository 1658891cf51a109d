//! What the repair of a damaged store may change, given the losses that it reported, and what a gap in the archive loses.

use std::{collections::BTreeSet, ops::RangeInclusive};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Author, Household, Status};
use crate::connectivity::NEVER;
use crate::history::{Event, Operation, Replica, SyncDirection, Version};

/// One repair's permission to omit a write.
struct Absence {
    damage_ns: u64,
    /// Another store that wrote it, or an intact one that had it. That store keeps it, and so does every final state.
    holder: Option<Replica>,
    /// For a write of [`Operation::WritesReturned`]: each replica that claimed it after the repair, with the time.
    claims: Option<Vec<(Replica, u64)>>,
    /// Present if only this replica may omit it.
    reader: Option<Replica>,
}

impl Absence {
    fn has_ended(&self, reader: Author, time_ns: u64) -> bool {
        let is_earlier_claim =
            |&(replica, claim_ns): &(Replica, u64)| reader == Author::Replica(replica) && claim_ns <= time_ns;
        self.claims.as_ref().is_some_and(|claims| time_ns == NEVER || claims.iter().any(is_earlier_claim))
    }
}

#[derive(Default)]
pub struct Losses {
    /// By write.
    absences: FxHashMap<usize, Vec<Absence>>,
    /// The writes that the repair may have saved again under new versions.
    rewritten: FxHashSet<usize>,
    /// By key: each lost or rewritten write, with the time of that damage.
    damaged_writes: FxHashMap<usize, Vec<(usize, u64)>>,
    /// By key: the writes that are absent only until a store downloads them.
    returned_writes: FxHashMap<usize, Vec<usize>>,
    /// Each repaired store, with the time of the damage and whether it lost a write.
    repairs: Vec<(Replica, u64, bool)>,
    /// By delete.
    purge_losses: FxHashMap<usize, Vec<PurgeLoss>>,
}

/// One [`Operation::PurgeLost`].
struct PurgeLoss {
    restore_ns: u64,
    /// The writes that name the delete as superseded, or must, because their stores had it again.
    overwrites: Vec<usize>,
}

impl Losses {
    pub fn build(household: &Household) -> Self {
        let mut losses = Self::default();
        for event in household.events {
            if let Operation::DeviceRepaired { device, lost } = &event.operation {
                losses.add_repair(household, Replica::Device(*device), lost, event);
                losses.repairs.push((Replica::Device(*device), event.start_ns, !lost.is_empty()));
            } else if let Operation::PurgeLost { version, overwrites } = &event.operation
                && let Some(delete) = find_lost_purge(household, *version)
            {
                let mut overwrites = list_overwrites(household, delete, overwrites);
                overwrites.extend(list_informed_writes(household, delete, event.start_ns));
                losses
                    .purge_losses
                    .entry(delete)
                    .or_default()
                    .push(PurgeLoss { restore_ns: event.start_ns, overwrites });
            }
        }
        losses.add_lost_writes(household);
        losses.add_awaited_writes(household);
        losses
    }

    /// A hold that ends without a report lacks what only that store has, although a leaf's report or a write with an earlier
    /// token may depend on it. A replica may lack such a write until it has synchronized after an intact holder.
    fn add_awaited_writes(&mut self, household: &Household) {
        let leaves = list_leaves(household);
        for event in household.events {
            let (Operation::WriteAwaited { version, .. } | Operation::WriteLost { version, .. }) = event.operation
            else {
                continue;
            };
            let is_waiver = |waiver: &&Event| {
                matches!(waiver.operation, Operation::ReportWaived { .. })
                    && (waiver.start_ns..=waiver.end_ns).contains(&event.start_ns)
            };
            let Some(damage_ns) = household.events.iter().filter(is_waiver).map(|waiver| waiver.end_ns).min() else {
                continue;
            };
            // The hold has merged the report of each store that it has awaited and not waived.
            let unreported = household.events.iter().filter_map(|other| match other.operation {
                Operation::ReportWaived { device } | Operation::StoreInactive { device }
                    if (other.start_ns..=other.end_ns).contains(&event.start_ns) =>
                {
                    Some(Replica::Device(device))
                }
                _ => None,
            });
            let excluded = Vec::from_iter(unreported.chain(leaves.iter().copied()));
            if find_intact_holder(household, version, event.start_ns, &excluded).is_some() {
                continue;
            }
            let claims = iter_claims(household.events, version).filter(|(_, claim_ns)| *claim_ns <= event.start_ns);
            let holders = Vec::from_iter(claims.map(|(store, _)| store).filter(|store| !leaves.contains(store)));
            for index in list_named_writes(household, event) {
                let client = household.get_transaction(index).client;
                let author = Some(client).filter(|&client| client != Replica::Cloud && !household.is_retired(client));
                let holder = find_intact_holder(household, version, event.start_ns, &leaves);
                // An author need not have received the write of its action.
                let is_held = household.get_transaction(index).author == Author::Replica(client);
                let holder = holder.or(author.filter(|_| is_held));
                let report_ns = holder
                    .and_then(|holder| find_next_sync(household, holder, SyncDirection::Download, event.end_ns))
                    .into_iter()
                    .chain(find_kept_report(household, &holders, index, event))
                    .min();
                if holder.is_none() && report_ns.is_none() {
                    self.add_permanent_absence(household, index, damage_ns);
                } else {
                    let keepers = Vec::from_iter(holders.iter().copied().chain(author));
                    self.add_returned_write(household, index, damage_ns, report_ns, &keepers);
                }
            }
        }
    }

    fn add_permanent_absence(&mut self, household: &Household, write: usize, damage_ns: u64) {
        self.absences.entry(write).or_default().push(Absence { damage_ns, holder: None, claims: None, reader: None });
        self.damaged_writes.entry(household.writes[write].key).or_default().push((write, damage_ns));
    }

    /// Each replica outside `keepers` may lack `write` until it has synchronized after `report_ns`.
    fn add_returned_write(
        &mut self,
        household: &Household,
        write: usize,
        damage_ns: u64,
        report_ns: Option<u64>,
        keepers: &[Replica],
    ) {
        let leaves = list_leaves(household);
        let readers = household.devices.iter().map(|&device| Replica::Device(device)).chain([Replica::Cloud]);
        for reader in readers.filter(|store| !keepers.contains(store)) {
            let sync_ns = report_ns.and_then(|report_ns| match reader {
                Replica::Cloud => Some(report_ns),
                _ => find_next_sync(household, reader, SyncDirection::Upload, report_ns),
            });
            // A full replica keeps what it has shown.
            let is_full_replica = reader != Replica::Cloud && !leaves.contains(&reader);
            let shown_ns = iter_read_times(household, reader, write).filter(|_| is_full_replica);
            let claims = Some(Vec::from_iter(shown_ns.chain(sync_ns).min().map(|end_ns| (reader, end_ns))));
            let absence = Absence { damage_ns, holder: None, claims, reader: Some(reader) };
            self.absences.entry(write).or_default().push(absence);
        }
        self.returned_writes.entry(household.writes[write].key).or_default().push(write);
    }

    /// A leaf returns its own lost writes, and those of the cloud service that it holds. Others of the service are lost, with
    /// what they have replaced. So is a write from which its leaf has unsubscribed.
    fn add_lost_writes(&mut self, household: &Household) {
        let lost_writes = list_lost_writes(household);
        let is_service_write = |index: usize| household.get_transaction(index).client == Replica::Cloud;
        for &(index, loss) in &lost_writes {
            let (key, transaction) = (household.writes[index].key, household.get_transaction(index));
            let is_unsubscription = |event: &Event| {
                matches!(&event.operation, Operation::Unsubscribed { device, prefix }
                    if Replica::Device(*device) == transaction.client
                        && transaction.start_ns < event.start_ns
                        && household.keys[key].starts_with(prefix))
            };
            let is_replacement = |&&(other, _): &&(usize, &Event)| {
                let read_ns = household.writes[other].read.map(|read| household.reads[read].end_ns);
                other != index
                    && household.writes[other].key == key
                    && is_service_write(other)
                    && transaction.start_ns < read_ns.unwrap_or(household.get_transaction(other).end_ns)
            };
            if household.events.iter().any(is_unsubscription) {
                self.add_permanent_absence(household, index, loss.start_ns);
                continue;
            }
            let own = is_service_write(index).then_some((index, loss));
            let causes = own.into_iter().chain(lost_writes.iter().filter(is_replacement).copied());
            let reports_ns = causes.map(|(write, loss)| find_kept_report(household, &[], write, loss));
            match reports_ns.map(|report_ns| report_ns.unwrap_or(NEVER)).max() {
                Some(NEVER) => self.add_permanent_absence(household, index, loss.start_ns),
                Some(report_ns) => self.add_returned_write(household, index, loss.start_ns, Some(report_ns), &[]),
                None => {}
            }
        }
    }

    /// Any unsent write of the device may follow a lost one, and so get a new version, unless the store claims it at the
    /// end of the repair.
    fn add_repair(&mut self, household: &Household, store: Replica, lost: &[Version], repair: &Event) {
        let damage_ns = repair.start_ns;
        let upload_ns = find_last_upload(household, store, damage_ns);
        let has_unknown_version =
            lost.iter().any(|lost| household.writes.iter().all(|write| write.version != Some(*lost)));
        let earlier_rewritten = self.rewritten.clone();
        for (index, write) in household.writes.iter().enumerate().filter(|_| !lost.is_empty()) {
            let transaction = household.get_transaction(index);
            let is_own = household.is_same_device(transaction.client, store);
            // The store may have had the only copy of a gate's write.
            let has_lost_commit = transaction.author == Author::DeviceOrGate
                && transaction.action.is_some_and(|action| household.actions[action].has_lost_commit);
            let is_lost_by_gate = (household.find_lost_interval(transaction).is_some() || has_lost_commit)
                && transaction.start_ns < damage_ns
                && write.version.is_some_and(|version| lost.contains(&version));
            // The repair downloads such a write again, whatever it reports.
            if transaction.client == store && transaction.end_ns < upload_ns && !is_lost_by_gate {
                continue;
            }
            // The report of a later repair names a rewritten write by its new version.
            let may_be_renamed = is_own && has_unknown_version && earlier_rewritten.contains(&index);
            if may_be_renamed || write.version.is_some_and(|version| lost.contains(&version)) {
                let holder = Some(transaction.client)
                    .filter(|&client| !is_own && !is_lost_by_gate && !household.is_retired(client))
                    .or_else(|| {
                        find_intact_holder(
                            household,
                            write.version?,
                            damage_ns,
                            &list_leaves_without_copy(household, write.version?),
                        )
                    });
                let claims = write.version.and_then(|version| list_later_claims(household, version, repair));
                let is_returned = claims.is_some();
                self.absences.entry(index).or_default().push(Absence { damage_ns, holder, claims, reader: None });
                if is_returned {
                    self.returned_writes.entry(write.key).or_default().push(index);
                    continue;
                }
            } else if is_own
                && transaction.status != Status::Rejected
                && transaction.start_ns < if transaction.client == store { repair.end_ns } else { damage_ns }
            {
                let is_claim_of_repair =
                    |(claimant, claim_ns)| claimant == store && (damage_ns + 1..=repair.end_ns).contains(&claim_ns);
                if write.version.is_some_and(|version| iter_claims(household.events, version).any(is_claim_of_repair)) {
                    continue;
                }
                self.rewritten.insert(index);
            } else {
                continue;
            }
            self.damaged_writes.entry(write.key).or_default().push((index, damage_ns));
        }
    }

    /// `time_ns` is `NEVER` for a final state.
    pub fn may_be_absent(&self, write: usize, reader: Author, time_ns: u64) -> bool {
        self.absences.get(&write).into_iter().flatten().any(|absence| {
            absence.damage_ns <= time_ns
                && absence.reader.is_none_or(|only| reader == Author::Replica(only))
                && !absence.has_ended(reader, time_ns)
                && absence.holder.is_none_or(|holder| time_ns != NEVER && reader != Author::Replica(holder))
        })
    }

    /// Returns true if the purged delete `write` may be shown at `time_ns` in place of a marker.
    /// `is_held` must be false for each write that names it as superseded.
    pub fn may_replace_marker(&self, write: usize, time_ns: u64, is_held: impl Fn(usize) -> bool) -> bool {
        let mut losses = self.purge_losses.get(&write).into_iter().flatten();
        losses.any(|loss| loss.restore_ns <= time_ns && !loss.overwrites.iter().copied().any(&is_held))
    }

    pub fn iter_rewritten(&self) -> impl Iterator<Item = usize> {
        self.rewritten.iter().copied()
    }

    /// Returns true if, for `reader` at `time_ns`, a write to `key` can have a second version, or can lack its successor.
    pub fn is_key_affected(&self, key: usize, reader: Author, time_ns: u64) -> bool {
        self.iter_affected_writes(key, reader, time_ns).next().is_some()
    }

    /// Returns the writes to `key` that, for `reader` at `time_ns`, can be absent or have a second version.
    pub fn iter_affected_writes(&self, key: usize, reader: Author, time_ns: u64) -> impl Iterator<Item = usize> {
        let damaged = self.damaged_writes.get(&key).into_iter().flatten();
        let returned = self.returned_writes.get(&key).into_iter().flatten().copied();
        damaged
            .filter_map(move |&(write, damage_ns)| (damage_ns <= time_ns).then_some(write))
            .chain(returned.filter(move |&write| self.may_be_absent(write, reader, time_ns)))
    }

    /// Returns true if `store` was damaged within `times_ns`, so that a token from before can cover a lost write.
    pub fn has_lost_write(&self, store: Replica, times_ns: RangeInclusive<u64>) -> bool {
        self.repairs
            .iter()
            .any(|(replica, damage_ns, has_lost)| *replica == store && times_ns.contains(damage_ns) && *has_lost)
    }

    /// Returns true if `store` was damaged within `times_ns`, so that it can take a resubmission for a new action.
    pub fn may_have_lost_action(&self, store: Replica, times_ns: RangeInclusive<u64>) -> bool {
        self.repairs.iter().any(|(replica, damage_ns, _)| *replica == store && times_ns.contains(damage_ns))
    }
}

/// Returns the store and the time of each [`Operation::Progress`] that covers `version`.
fn iter_claims(events: &[Event], version: Version) -> impl Iterator<Item = (Replica, u64)> {
    let covers_version = move |last: &Version| last.actor == version.actor && last.sequence >= version.sequence;
    events.iter().filter_map(move |event| match &event.operation {
        Operation::Progress { replica: store @ Replica::Device(_), versions } => {
            versions.iter().any(covers_version).then_some((*store, event.end_ns))
        }
        _ => None,
    })
}

/// Returns the claims of `version` that follow `repair`, or `None` unless an [`Operation::WritesReturned`] names both.
fn list_later_claims(household: &Household, version: Version, repair: &Event) -> Option<Vec<(Replica, u64)>> {
    let is_returned = household.events.iter().any(|event| {
        matches!(&event.operation, Operation::WritesReturned { versions }
            if event.start_ns == repair.start_ns && versions.contains(&version))
    });
    is_returned
        .then(|| iter_claims(household.events, version).filter(|(_, claim_ns)| *claim_ns > repair.end_ns).collect())
}

/// Returns a store outside `excluded` that had claimed `version` by `time_ns`, and that never loses data and is never retired.
fn find_intact_holder(household: &Household, version: Version, time_ns: u64, excluded: &[Replica]) -> Option<Replica> {
    let is_repaired = |store| {
        household.events.iter().any(
            |event| matches!(event.operation, Operation::DeviceRepaired { device, .. } if Replica::Device(device) == store),
        )
    };
    let claims = iter_claims(household.events, version).filter(|(_, claim_ns)| *claim_ns <= time_ns);
    claims
        .map(|(store, _)| store)
        .find(|store| !household.is_retired(*store) && !is_repaired(*store) && !excluded.contains(store))
}

/// Returns the end of each read of `store` that has shown `write`.
fn iter_read_times(household: &Household, store: Replica, write: usize) -> impl Iterator<Item = u64> {
    let key = household.writes[write].key;
    let reads = household.reads.iter().filter(move |read| read.replica == store);
    reads
        .filter(move |read| read.find_item(key).is_some_and(|item| item.writes.contains(&write)))
        .map(|read| read.end_ns)
}

/// Returns the end of the first report that returns `write` after `loss`, from one of `holders` or from a leaf. A store that
/// loses its data after its report has returned the write, unless a later gap has lost that report.
fn find_kept_report(household: &Household, holders: &[Replica], write: usize, loss: &Event) -> Option<u64> {
    let leaves = list_leaves(household).into_iter().filter(|&leaf| is_kept_by_leaf(household, leaf, write, loss));
    (holders.iter().copied().chain(leaves))
        .filter_map(|store| household.find_intact_report(store, loss.end_ns))
        .filter(|&report_ns| {
            !household.iter_gaps().any(|[backup_ns, restore_ns]| loss.end_ns < restore_ns && backup_ns < report_ns)
        })
        .min()
}

/// Returns true if `leaf` has `write` at `loss`, and does not unsubscribe from its key later.
fn is_kept_by_leaf(household: &Household, leaf: Replica, write: usize, loss: &Event) -> bool {
    let (Operation::WriteLost { version: lost, .. } | Operation::WriteAwaited { version: lost, .. }) = loss.operation
    else {
        return false;
    };
    let is_possession = |event: &Event| {
        matches!(event.operation, Operation::LeafHoldsWrite { device, version }
            if (Replica::Device(device), version) == (leaf, lost)
                && household.find_last_restore(event.start_ns) == household.find_last_restore(loss.start_ns))
    };
    let is_unsubscription = |event: &Event| {
        matches!(&event.operation, Operation::Unsubscribed { device, prefix }
            if Replica::Device(*device) == leaf
                && loss.start_ns < event.start_ns
                && household.keys[household.writes[write].key].starts_with(prefix))
    };
    household.events.iter().any(is_possession) && !household.events.iter().any(is_unsubscription)
}

fn list_leaves(household: &Household) -> Vec<Replica> {
    let devices = household.events.iter().filter_map(|event| match event.operation {
        Operation::LeafFinalState { device, .. } | Operation::ReportPartial { device } => Some(device),
        _ => None,
    });
    BTreeSet::from_iter(devices).into_iter().map(Replica::Device).collect()
}

/// Returns every leaf if a gap has lost `version`, because a leaf then drops another device's write, and otherwise none.
fn list_leaves_without_copy(household: &Household, version: Version) -> Vec<Replica> {
    let is_loss =
        |event: &Event| matches!(event.operation, Operation::WriteLost { version: lost, .. } if lost == version);
    if household.events.iter().any(is_loss) { list_leaves(household) } else { Vec::new() }
}

/// Returns the end of the first sync of `store` with the cloud that starts after `time_ns`, other than in the direction `excluded`.
pub fn find_next_sync(household: &Household, store: Replica, excluded: SyncDirection, time_ns: u64) -> Option<u64> {
    let syncs = household.events.iter().filter(|event| {
        matches!(event.operation, Operation::Sync { device, peer: Replica::Cloud, direction }
            if Replica::Device(device) == store && direction != excluded)
    });
    syncs.filter(|event| time_ns < event.start_ns).map(|event| event.end_ns).min()
}

impl Household<'_> {
    /// Returns the end of the first upload of `store` after `time_ns`, unless it has lost data or was removed by then.
    fn find_intact_report(&self, store: Replica, time_ns: u64) -> Option<u64> {
        let report_ns = find_next_sync(self, store, SyncDirection::Download, time_ns)?;
        let is_earlier_loss = |event: &Event| {
            matches!(event.operation,
                Operation::DeviceRetired { device } | Operation::DeviceRemoved { device } | Operation::DeviceRepaired { device, .. }
                if Replica::Device(device) == store && event.start_ns <= report_ns)
        };
        (!self.events.iter().any(is_earlier_loss)).then_some(report_ns)
    }

    /// Returns true if the cloud may lack `removal` during `sync`: a gap has lost it, and no store has reported it since the
    /// last restore.
    pub fn may_lack_removal(&self, removal: &Event, sync: &Event) -> bool {
        let gaps = self.iter_gaps().filter(|&[backup_ns, restore_ns]| {
            backup_ns < removal.end_ns && removal.start_ns < restore_ns && restore_ns < sync.end_ns
        });
        let Some(gap_ns) = gaps.map(|[_, restore_ns]| restore_ns).min() else { return false };
        let last_restore_ns = self.find_last_restore(sync.end_ns).map_or(gap_ns, |[_, restore_ns]| restore_ns);
        !self.devices.iter().map(|&device| Replica::Device(device)).any(|store| {
            find_next_sync(self, store, SyncDirection::Upload, removal.end_ns).is_some_and(|end_ns| end_ns < gap_ns)
                && self.find_intact_report(store, last_restore_ns).is_some_and(|report_ns| report_ns < sync.start_ns)
        })
    }
}

/// Returns the start of the last upload of `store` that completed before `time_ns`, or 0 if a restore may have lost it.
fn find_last_upload(household: &Household, store: Replica, time_ns: u64) -> u64 {
    let uploads = household.events.iter().filter(|event| {
        matches!(event.operation, Operation::Sync { device, peer: Replica::Cloud, direction }
            if Replica::Device(device) == store && direction != SyncDirection::Download)
    });
    let start_ns = uploads.filter(|event| event.end_ns < time_ns).map(|event| event.start_ns).max().unwrap_or(0);
    let may_be_lost = |&[backup_ns, restore_ns]: &[u64; 2]| start_ns <= restore_ns && backup_ns < time_ns;
    if household.lost_intervals_ns.iter().any(may_be_lost) { 0 } else { start_ns }
}

/// Returns each write that an [`Operation::WriteLost`] names, with that event.
fn list_lost_writes<'a>(household: &'a Household) -> Vec<(usize, &'a Event)> {
    let events = household.events.iter().filter(|event| matches!(event.operation, Operation::WriteLost { .. }));
    events.flat_map(|event| list_named_writes(household, event).map(move |index| (index, event))).collect()
}

/// Lists the writes that `event` may name, which is an [`Operation::WriteLost`] or an [`Operation::WriteAwaited`].
fn list_named_writes<'a>(household: &'a Household, event: &'a Event) -> impl Iterator<Item = usize> + 'a {
    let (Operation::WriteLost { key, value, version } | Operation::WriteAwaited { key, value, version }) =
        &event.operation
    else {
        panic!("{:?} names no write", event.operation)
    };
    let is_version_known = household.writes.iter().any(|write| write.version == Some(*version));
    let backup_ns = household.find_last_restore(event.start_ns).map_or(0, |[backup_ns, _]| backup_ns);
    (0..household.writes.len()).filter(move |&index| {
        let (write, transaction) = (&household.writes[index], household.get_transaction(index));
        // The version of an action's write is known only if a read has shown it. The backup has the gate's earlier writes.
        let may_have_version =
            !is_version_known && (transaction.author != super::GATE || backup_ns <= transaction.end_ns);
        (household.keys[write.key], write.value) == (key, *value)
            && write.version.map_or(may_have_version, |known| known == *version)
            && transaction.start_ns < event.start_ns
    })
}

/// Returns the index of the delete `version`, if a later damage or gap can have lost its purge.
fn find_lost_purge(household: &Household, version: Version) -> Option<usize> {
    let index = household.writes.iter().position(|write| write.version == Some(version) && write.value.is_none())?;
    let is_later_loss = |event: &Event| {
        matches!(event.operation, Operation::DeviceRepaired { .. } | Operation::ArchiveGap)
            && household.get_transaction(index).start_ns < event.start_ns
    };
    household.events.iter().any(is_later_loss).then_some(index)
}

/// Lists the writes to the key of `delete` whose reads had it again after the restore at `restore_ns`: they showed it, or the
/// restore kept it and their store had synchronized since.
fn list_informed_writes(household: &Household, delete: usize, restore_ns: u64) -> Vec<usize> {
    let (key, deletion) = (household.writes[delete].key, household.get_transaction(delete));
    let has_sync = |store, excluded, after_ns, before_ns| {
        find_next_sync(household, store, excluded, after_ns).is_some_and(|end_ns| end_ns < before_ns)
    };
    let backup_ns = household
        .lost_intervals_ns
        .iter()
        .filter(|[_, end_ns]| *end_ns > deletion.end_ns)
        .map(|[start_ns, _]| *start_ns)
        .min();
    let is_kept = has_sync(deletion.client, SyncDirection::Download, deletion.end_ns, backup_ns.unwrap_or(0));
    let is_informed = |write: &usize| {
        let read = household.writes[*write].read.map(|read| &household.reads[read]);
        read.filter(|read| household.writes[*write].key == key && restore_ns < read.start_ns).is_some_and(|read| {
            read.find_item(key).is_some_and(|item| item.writes.contains(&delete))
                || is_kept && has_sync(read.replica, SyncDirection::Upload, restore_ns, read.start_ns)
        })
    };
    (0..household.writes.len()).filter(is_informed).collect()
}

/// Lists the writes to the key of `delete` that may have one of `versions`. The history omits the versions of some writes,
/// and the earlier versions of a write that the gate has applied twice.
fn list_overwrites(household: &Household, delete: usize, versions: &[Version]) -> Vec<usize> {
    let writes = &household.writes;
    let candidates = (0..writes.len()).filter(|&write| writes[write].key == writes[delete].key);
    let has_unknown_version =
        versions.iter().any(|&version| candidates.clone().all(|write| writes[write].version != Some(version)));
    let may_have_version = |&write: &usize| {
        let (version, author) = (writes[write].version, household.get_transaction(write).author);
        version.is_some_and(|version| versions.contains(&version))
            || has_unknown_version
                && (version.is_none() || matches!(author, Author::Replica(Replica::Cloud) | Author::DeviceOrGate))
    };
    candidates.filter(may_have_version).collect()
}
