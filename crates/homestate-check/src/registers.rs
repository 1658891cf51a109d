//! The reference model of an item: a multi-value register.
//!
//! A history does not list what a write superseded. It names the read that the write replaces,
//! which hides tombstones, or no read at all. So each write gets two bounds: the writes to its key
//! that are `certain` to be superseded wherever it is present, and those for which that is
//! `possible`. Both are transitive, and both grow along a chain.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::clock::{Clock, Dot, DotSet};
use crate::connectivity::NEVER;
use crate::history::{ActionState, Consistency, Replica};
use crate::household::{ActionRecord, Author, Household, ObservedItem};
use crate::knowledge::Knowledge;

/// An action supersedes the writes of at most this many earlier actions for each key.
const MAX_PREDECESSOR_COUNT: usize = 16;

/// One chain's writes to one key.
pub struct Run {
    pub chain: usize,
    /// Chain indexes with their writes, in chain order.
    entries: SmallVec<[(u32, usize); 1]>,
}

impl Run {
    fn count_contained(&self, clock: &Clock) -> usize {
        let length = clock.get(self.chain);
        self.entries.partition_point(|(index, _)| *index <= length)
    }

    /// Lists the writes that are in `upper` but not in `lower`.
    pub fn list_between(&self, lower: &Clock, upper: &Clock) -> impl DoubleEndedIterator<Item = usize> + use<'_> {
        let entries = self.entries.get(self.count_contained(lower)..self.count_contained(upper));
        entries.unwrap_or_default().iter().map(|(_, write)| *write)
    }

    /// Lists the writes that are in `clock`, latest first.
    pub fn list_latest(&self, clock: &Clock) -> impl Iterator<Item = usize> + use<'_> {
        self.list_between(&Clock::default(), clock).rev()
    }
}

#[derive(Clone, Default)]
struct Superseded {
    certain: Clock,
    possible: DotSet,
}

pub struct Registers<'a> {
    pub household: &'a Household<'a>,
    pub knowledge: &'a Knowledge,
    /// Per key.
    pub runs: Vec<SmallVec<[Run; 1]>>,
    /// Per write. `None` if it was rejected or, during construction, is not bounded yet.
    superseded: Vec<Option<Superseded>>,
    /// By write of an action: the writes of later actions that certainly supersede it, although their bounds lack it.
    successors: FxHashMap<usize, Vec<usize>>,
}

impl<'a> Registers<'a> {
    pub fn build(household: &'a Household<'a>, knowledge: &'a Knowledge) -> Self {
        let runs = household.keys.iter().map(|_| SmallVec::new()).collect();
        let superseded = vec![None; household.writes.len()];
        let mut registers = Self { household, knowledge, runs, superseded, successors: FxHashMap::default() };
        let writes = knowledge.causal_order.iter().flat_map(|&index| household.transactions[index].writes.clone());
        let mut predecessors = Vec::new();
        for write in writes.clone() {
            let dot = registers.get_dot(write);
            let runs = &mut registers.runs[household.writes[write].key];
            let run = runs.iter().position(|run| run.chain == dot.chain).unwrap_or_else(|| {
                runs.push(Run { chain: dot.chain, entries: SmallVec::new() });
                runs.len() - 1
            });
            predecessors.push(runs[run].entries.last().map(|(_, write)| *write));
            runs[run].entries.push((dot.index, write));
        }
        for (write, predecessor) in writes.zip(predecessors) {
            let mut bounds = match household.writes[write].read {
                Some(read) if registers.is_offline_action_write(write) => {
                    registers.add_earlier_actions(write, registers.bound_replacing_write(write, read))
                }
                Some(read) => registers.bound_replacing_write(write, read),
                None => registers.add_earlier_actions(write, registers.bound_blind_write(write)),
            };
            if let Some(inherited) = predecessor.and_then(|write| registers.superseded[write].as_ref()) {
                bounds.certain.merge(&inherited.certain);
                bounds.possible.merge(&inherited.possible);
            }
            registers.superseded[write] = Some(bounds);
        }
        registers
    }

    pub fn get_dot(&self, write: usize) -> Dot {
        let dot = self.knowledge.dots[self.household.writes[write].transaction];
        dot.expect("a write that is not rejected has a dot")
    }

    pub fn is_put(&self, write: usize) -> bool {
        self.household.writes[write].value.is_some()
    }

    /// Lists the writes to `key` that are in `upper` but not in `lower`.
    pub fn list_between(&self, key: usize, lower: &Clock, upper: &Clock) -> impl Iterator<Item = usize> {
        self.runs[key].iter().flat_map(move |run| run.list_between(lower, upper))
    }

    /// Returns the writes to `key` that can have reached `replica` by `time_ns`.
    pub fn find_reachable(&self, key: usize, replica: Author, time_ns: u64) -> Clock {
        let mut reachable = Clock::default();
        for run in &self.runs[key] {
            let count = run.entries.partition_point(|&(_, write)| {
                let transaction = self.household.get_transaction(write);
                let arrival_ns = match (transaction.author, replica) {
                    (Author::Replica(source), Author::Replica(target)) => {
                        self.household.connectivity.find_earliest_arrival(source, target, transaction.start_ns)
                    }
                    _ => transaction.start_ns,
                };
                arrival_ns <= time_ns
            });
            if let Some(&(index, _)) = run.entries[..count].last() {
                reachable.insert(Dot { chain: run.chain, index });
            }
        }
        reachable
    }

    /// Returns the writes to `key` that a read may omit if it returns `item` (`None`: absent) on
    /// `replica` at `time_ns`.
    pub fn find_omissible(&self, key: usize, item: Option<&ObservedItem>, replica: Author, time_ns: u64) -> DotSet {
        let mut omissible = DotSet::default();
        let mut causes = item.map_or_else(SmallVec::new, |item| item.writes.clone());
        if item.is_none_or(|item| item.has_marker) {
            let reachable = self.find_reachable(key, replica, time_ns);
            for run in &self.runs[key] {
                if let Some(delete) = run.list_latest(&reachable).find(|&write| !self.is_put(write)) {
                    omissible.prefixes.insert(self.get_dot(delete));
                    causes.push(delete);
                }
            }
        }
        for write in causes {
            match &self.superseded[write] {
                Some(bounds) => omissible.merge(&bounds.possible),
                None => return self.find_reachable(key, replica, time_ns).into(),
            }
        }
        omissible
    }

    /// Finds a write to `key` in `held` that `item` neither shows nor can have superseded.
    pub fn find_missing(
        &self,
        key: usize,
        item: Option<&ObservedItem>,
        held: &Clock,
        replica: Author,
        time_ns: u64,
    ) -> Option<usize> {
        let omissible = self.find_omissible(key, item, replica, time_ns);
        let is_shown = |write: usize| item.is_some_and(|item| item.writes.contains(&write));
        self.list_between(key, &omissible.prefixes, held).find(|&write| {
            let mut repetitions = self.household.repetitions.iter_others(write);
            !is_shown(write)
                && !omissible.contains(self.get_dot(write))
                && !self.household.losses.may_be_absent(write, replica, time_ns)
                && !repetitions.any(|other| is_shown(other) || omissible.contains(self.get_dot(other)))
        })
    }

    /// Returns true if a write in `held` superseded another attempt of the service's `write` before a restore made the
    /// service repeat it. If a store reported an attempt as live, the repetition has replaced it, and stays flagged.
    pub fn is_superseded_attempt(&self, write: usize, held: &Clock) -> bool {
        let household = self.household;
        let repetitions = &household.repetitions;
        // A removed device's write replaces nothing.
        if household.may_have_copy(household.writes[write].key, NEVER)
            || repetitions.iter_other_attempts(write).chain([write]).any(|attempt| repetitions.was_reported(attempt))
        {
            return false;
        }
        repetitions.iter_other_attempts(write).any(|attempt| {
            let mut restores_ns = household.lost_intervals_ns.iter().map(|[_, restore_ns]| *restore_ns);
            let restore_ns = restores_ns.find(|&time_ns| time_ns > household.get_transaction(attempt).start_ns);
            self.list_between(household.writes[write].key, &Clock::default(), held).any(|other| {
                let is_superseding = |bounds: &Superseded| bounds.certain.contains(self.get_dot(attempt));
                Some(household.get_transaction(other).end_ns) < restore_ns
                    && self.superseded[other].as_ref().is_some_and(is_superseding)
            })
        })
    }

    /// Returns the writes to `key` that the writes in `held` certainly supersede.
    pub fn find_superseded(&self, key: usize, held: &Clock) -> Clock {
        self.merge_latest_bounds(key, held, |_| true).certain
    }

    /// Returns true if a loss can leave `write` live for `reader` at `time_ns`, although it is superseded. It may have a second
    /// version, or a write that names it may be absent. No write in `intact_writes` may name it in the latter case.
    pub fn may_survive_loss(
        &self,
        write: usize,
        mut intact_writes: impl Iterator<Item = usize>,
        reader: Author,
        time_ns: u64,
    ) -> bool {
        let (household, key) = (self.household, self.household.writes[write].key);
        let affected = Vec::from_iter(household.losses.iter_affected_writes(key, reader, time_ns));
        let may_supersede = |&other: &usize| {
            self.superseded[other].as_ref().is_some_and(|bounds| bounds.possible.contains(self.get_dot(write)))
        };
        let names_write = |other: usize| {
            let item = household.writes[other].read.and_then(|read| household.reads[read].find_item(key));
            !affected.contains(&other) && item.is_some_and(|item| item.writes.contains(&write))
        };
        affected.contains(&write) || affected.iter().any(may_supersede) && !intact_writes.any(names_write)
    }

    /// Returns true if an action in `held` certainly supersedes `write`, because that is of an earlier action.
    pub fn has_successor(&self, write: usize, held: &Clock) -> bool {
        self.successors.get(&write).into_iter().flatten().any(|&successor| held.contains(self.get_dot(successor)))
    }

    fn merge_latest_bounds(&self, key: usize, held: &Clock, is_selected: impl Fn(&Run) -> bool) -> Superseded {
        let mut merged = Superseded::default();
        let latest =
            self.runs[key].iter().filter(|run| is_selected(run)).filter_map(|run| run.list_latest(held).next());
        for bounds in latest.filter_map(|write| self.superseded[write].as_ref()) {
            merged.certain.merge(&bounds.certain);
            merged.possible.merge(&bounds.possible);
        }
        merged
    }

    /// Whatever the read's replica held for the key was returned or already superseded.
    fn bound_replacing_write(&self, write: usize, read: usize) -> Superseded {
        let (key, transaction) = (self.household.writes[write].key, self.household.get_transaction(write));
        let item = self.household.reads[read].find_item(key);
        let mut certain = self.knowledge.read_clocks[read].clone();
        let mut possible = if item.is_none() && !self.is_put(write) {
            // This delete is among the deletes that `find_omissible` would consider.
            self.find_reachable(key, transaction.author, transaction.end_ns).into()
        } else {
            self.find_omissible(key, item, transaction.author, transaction.end_ns)
        };
        possible.prefixes.merge(&certain);
        // After a gap, the cloud may lack a version that the service has read, and have the one that it overwrote.
        let past = &self.knowledge.pasts[self.household.writes[write].transaction];
        if !past.contains_all(&certain) {
            let same_key = self.household.writes.iter().filter(|other| other.key == key);
            let mut dots = same_key.filter_map(|other| self.knowledge.dots[other.transaction]);
            let has_lost_version = dots.any(|dot| certain.contains(dot) && !past.contains(dot));
            if has_lost_version { certain = Clock::default() } else { certain.intersect(past) }
        }
        // The read has not superseded a write that its replica was allowed to lack.
        let (reader, read_ns) =
            (Author::Replica(self.household.reads[read].replica), self.household.reads[read].end_ns);
        for run in &self.runs[key] {
            let unseen =
                run.list_latest(&certain).take_while(|other| item.is_none_or(|item| !item.writes.contains(other)));
            if let Some(absent) =
                unseen.filter(|&other| self.household.losses.may_be_absent(other, reader, read_ns)).last()
            {
                certain.remove(self.get_dot(absent));
            }
        }
        Superseded { certain, possible }
    }

    /// Returns true if `write` has no token, and its store may have committed its action. The store checks that action's reads
    /// before it downloads the write of an earlier one.
    fn is_offline_action_write(&self, write: usize) -> bool {
        let (household, transaction) = (self.household, self.household.get_transaction(write));
        transaction.action.map(|index| &household.actions[index]).is_some_and(
            |ActionRecord { action, replies, .. }| {
                action.consistency != Consistency::Gated
                    && !matches!(replies.first(), Some((_, ActionState::Held)))
                    && action.writes[write - transaction.writes.start].replaces.is_none()
            },
        )
    }

    /// An action's write also supersedes those of the earlier actions in its store that commit first. `bounds` has those
    /// that the store must have held at the submission.
    fn add_earlier_actions(&mut self, write: usize, mut bounds: Superseded) -> Superseded {
        let household = self.household;
        let (key, transaction) = (household.writes[write].key, household.get_transaction(write));
        let Some(action) = transaction.action else { return bounds };
        let earlier_writes = household.actions[..action].iter().rev().filter_map(|record| {
            let mut writes = household.transactions[record.transaction].writes.clone();
            let other = writes.find(|&other| household.writes[other].key == key)?;
            household.has_submission(transaction.client, record).then_some((other, record))
        });
        for (distance, (other, record)) in earlier_writes.enumerate() {
            let dot = self.knowledge.dots[household.writes[other].transaction];
            let is_first = self.is_committed_before(other, write);
            if dot.is_none_or(|dot| self.knowledge.submission_clocks[action].contains(dot))
                || household.get_transaction(other).start_ns > transaction.end_ns
                || is_first == Some(false)
            {
                continue;
            }
            let is_known = !household.has_lost_submitter(record, household.actions[action].submitted_ns);
            if is_first == Some(true) && is_known && distance < MAX_PREDECESSOR_COUNT {
                self.successors.entry(other).or_default().push(write);
            }
            bounds.possible.insert(self.get_dot(other));
            match &self.superseded[other] {
                Some(earlier) => bounds.possible.merge(&earlier.possible),
                None => bounds.possible.merge(&self.bound_blind_write(other).possible),
            }
        }
        bounds
    }

    /// Returns `None` unless each write has one known version, and the two have one actor.
    fn is_committed_before(&self, write: usize, other: usize) -> Option<bool> {
        let household = self.household;
        let get_version =
            |write: usize| household.writes[write].version.filter(|_| !household.repetitions.is_waived(write));
        let (version, other_version) = (get_version(write)?, get_version(other)?);
        (version.actor == other_version.actor).then_some(version.sequence < other_version.sequence)
    }

    /// A write that names no read supersedes the item's only version or, in a conflict, only its
    /// own device's versions. For an action, that is the item on its device at submission, so a write
    /// that reaches the authority before the commit is concurrent with it.
    fn bound_blind_write(&self, write: usize) -> Superseded {
        let record = &self.household.writes[write];
        let (key, transaction) = (record.key, self.household.get_transaction(write));
        let (past, time_ns) = match transaction.action {
            Some(action) => {
                let (record, losses) = (&self.household.actions[action], &self.household.losses);
                let is_known =
                    !losses.may_have_lost_action(transaction.client, record.submitted_ns..=transaction.end_ns);
                let first_reply = record.replies.first().filter(|_| is_known);
                (&self.knowledge.submission_clocks[action], first_reply.map_or(transaction.end_ns, |reply| reply.0))
            }
            None => (&self.knowledge.pasts[record.transaction], transaction.end_ns),
        };
        let author = Author::Replica(transaction.client);
        let reachable = self.find_reachable(key, author, time_ns);
        let get_author = |run: &Run| self.knowledge.chains[run.chain].author;
        let is_device = |author| matches!(author, Author::Replica(Replica::Device(_)));
        let select_past = |is_selected: &dyn Fn(&Run) -> bool| {
            let mut selected = Clock::default();
            for run in self.runs[key].iter().filter(|run| is_selected(run)) {
                selected.insert(Dot { chain: run.chain, index: past.get(run.chain) });
            }
            selected
        };
        let own = select_past(&|run| is_device(author) && get_author(run) == author);

        let is_state_known = !self.household.may_have_marker(key)
            && !self.household.repetitions.is_key_affected(key)
            && self.list_between(key, past, &reachable).all(|other| other == write);
        if is_state_known {
            let is_conflict = |superseded: &DotSet| {
                let writes = self.list_between(key, &superseded.prefixes, past);
                let live: SmallVec<[usize; 4]> =
                    writes.filter(|&write| !superseded.contains(self.get_dot(write))).collect();
                live.len() > 1 && live.iter().any(|&write| self.is_put(write))
            };
            let superseded = self.merge_latest_bounds(key, past, |_| true);
            if !is_conflict(&superseded.certain.into()) {
                return Superseded { certain: past.clone(), possible: past.clone().into() };
            }
            if is_device(author) && is_conflict(&superseded.possible) {
                // The gate may attribute an action's writes to the submitting device.
                let may_be_own = |run: &Run| match get_author(run) {
                    Author::Replica(store @ Replica::Device(_)) => {
                        self.household.is_same_device(store, transaction.client)
                    }
                    _ => true,
                };
                let mut possible = DotSet::from(select_past(&may_be_own));
                possible.merge(&self.merge_latest_bounds(key, past, may_be_own).possible);
                return Superseded { certain: own, possible };
            }
        }
        Superseded { certain: own, possible: reachable.into() }
    }
}
