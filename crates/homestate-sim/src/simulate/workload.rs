//! What a device's application does: reads, writes and actions on a few keys, so that they collide often.

use anyhow::{Result, ensure};
use bytes::Bytes;
use homestate::{
    DeviceId, Error, Write,
    action::{Action, ActionState, Executor, Spend},
};
use homestate_check::history::{self, DeviceIndex, Operation, Selector, WriteOutcome};
use homestate_core::{Error::InvalidInput, contract::ActionWrite, token};
use rand::{Rng as _, rngs::SmallRng, seq::IndexedRandom};

use super::{
    choose,
    device::{RecordedRead, SimulatedDevice},
    history::History,
    outbox::{IDEMPOTENT_KIND, KIND_WITHOUT_TARGET},
};
use crate::fleet::household::{convert_state, convert_version, hash_value};

pub const BUDGET: &str = "weekly";
pub const POLICY: &str = r#"{"kinds": {"*": {}, "buy": {"consistency": "escrow"}, "timer": {"consistency": "local"}}}"#;
pub const PREFIXES: [&str; 2] = ["rule/", "note/"];
const REMEMBERED_READ_COUNT: usize = 4;
/// A slow link receives such a value in several fragments.
const LARGE_VALUE_BYTES: usize = 20_000;
/// Beyond the end of every run.
pub const ACTION_EXPIRY_S: u64 = 30 * 86_400;

pub struct Workload {
    key_count: u32,
    large_value_share: f64,
    idempotency_key_share: f64,
    /// Makes values and action ids unique.
    last_id: u64,
}

pub struct Client<'a> {
    pub workload: &'a mut Workload,
    pub device: &'a mut SimulatedDevice,
    pub random: &'a mut SmallRng,
    pub history: &'a mut History,
    pub was_cloud_restored: bool,
    /// From which its escrow actions spend.
    pub escrow_budget: &'static str,
    /// For the `fresh_from` of a gated action, with the history index of its only store.
    pub fresh_device: Option<(DeviceId, Option<DeviceIndex>)>,
}

impl Workload {
    pub fn draw(random: &mut SmallRng) -> Self {
        Self {
            key_count: choose(random, &[1, 3, 10]),
            large_value_share: choose(random, &[0.0, 0.0, 0.0, 0.2]),
            idempotency_key_share: choose(random, &[0.2, 0.8]),
            last_id: 0,
        }
    }

    /// The keys change during a run, so that some are still free after each fault.
    pub fn choose_idempotency_key(&self, random: &mut SmallRng) -> Option<u64> {
        random.random_bool(self.idempotency_key_share).then(|| self.last_id / 30 + random.random_range(0..2))
    }

    pub fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn generate_value(&mut self, random: &mut SmallRng) -> Bytes {
        let mut value = vec![0; if random.random_bool(self.large_value_share) { LARGE_VALUE_BYTES } else { 0 }];
        random.fill(&mut value[..]);
        value.extend(self.generate_id().to_string().as_bytes());
        value.into()
    }

    pub fn choose_key(&self, random: &mut SmallRng) -> String {
        format!("{}{}", PREFIXES.choose(random).expect("not empty"), random.random_range(0..self.key_count))
    }
}

impl Client<'_> {
    pub fn run_operation(&mut self) -> Result<()> {
        self.device.revision += 1;
        match self.random.random_range(0..17) {
            0..3 => self.read_random().map(drop),
            3 if self.device.store.is_leaf() => self.read_prefix(PREFIXES[0]).map(drop),
            3 => self.read_prefix("").map(drop),
            4 => self.device.record_progress(self.was_cloud_restored, self.history),
            5..11 => self.save_transaction(),
            11..15 => self.submit_new_action(),
            15 => self.cancel_action(),
            _ => match self.device.submitted.choose(self.random).cloned() {
                Some((action, description)) => self.submit_action(action, description),
                None => Ok(()),
            },
        }
    }

    /// Reads or writes one key of a store under repair. Returns a write with its version.
    pub(super) fn run_item_operation(&mut self) -> Result<Option<(Write, homestate::Version)>> {
        if self.random.random() {
            return self.read_random().map(|_| None);
        }
        let key = self.choose_key();
        let read = self.random.random_bool(0.7).then(|| self.read_key(key.clone())).transpose()?;
        let value = self.random.random_bool(0.75).then(|| self.workload.generate_value(self.random));
        let (hash, replaces) = (value.as_ref().map(hash_value), read.as_ref().map(|read| read.id));
        let write = Write { key: key.clone(), value, replaces: read.map(|read| read.token) };
        let version = self.device.store.save_write(write.clone())?;
        let writes = vec![history::Write { key, value: hash, version: Some(convert_version(version)), replaces }];
        let replica = self.device.get_replica();
        self.history.record(Operation::Transaction { replica, writes, outcome: WriteOutcome::Saved });
        Ok(Some((write, version)))
    }

    fn choose_key(&mut self) -> String {
        loop {
            let key = self.workload.choose_key(self.random);
            if super::leaves::holds_name(&self.device.store, &key) {
                return key;
            }
        }
    }

    fn remember_read(&mut self, read: RecordedRead) -> RecordedRead {
        self.device.reads.truncate(REMEMBERED_READ_COUNT - 1);
        self.device.reads.insert(0, read.clone());
        read
    }

    fn read_key(&mut self, key: String) -> Result<RecordedRead> {
        let read = self.device.store.get(&key)?;
        let id = self.history.record_read(self.device.get_replica(), Selector::Key(key.clone()), &[read.item]);
        Ok(self.remember_read(RecordedRead { key: Some(key), token: read.token, id, precedes_loss: false }))
    }

    fn read_prefix(&mut self, prefix: &str) -> Result<RecordedRead> {
        let page = self.device.store.list(prefix)?;
        let id = self.history.record_read(self.device.get_replica(), Selector::Prefix(prefix.to_owned()), &page.items);
        Ok(self.remember_read(RecordedRead { key: None, token: page.token, id, precedes_loss: false }))
    }

    pub(super) fn read_random(&mut self) -> Result<RecordedRead> {
        let key = self.choose_key();
        if self.random.random_bool(0.25) { self.read_prefix(PREFIXES[0]) } else { self.read_key(key) }
    }

    /// A write names no read, a new one, or one from a while ago.
    fn choose_target(&mut self) -> Result<(String, Option<RecordedRead>)> {
        let key = self.choose_key();
        let read = match self.random.random_range(0..4) {
            0 => None,
            1 => self.device.reads.choose(self.random).filter(|read| read.key.is_some()).cloned(),
            _ => Some(self.read_key(key.clone())?),
        };
        Ok((read.as_ref().and_then(|read| read.key.clone()).unwrap_or(key), read))
    }

    /// Reports whether `read` returned a write that the store lacks since a repair with a reported loss, or a leaf since a gap.
    fn has_lost_write(&self, read: &RecordedRead) -> Result<bool> {
        let may_be_lost = read.precedes_loss || (self.history.has_archive_gap && self.device.store.is_leaf());
        let (token::Selector::Key { versions, .. }, true) = (&read.token.read.selector, may_be_lost) else {
            return Ok(false);
        };
        let visible = self.device.store.get_version_summary()?.visible;
        Ok(versions.iter().any(|version| version.sequence > visible.get_sequence(version.actor)))
    }

    fn save_transaction(&mut self) -> Result<()> {
        let (mut writes, mut descriptions, mut names_lost_write) = (Vec::<Write>::new(), Vec::new(), false);
        for _ in 0..*[1, 1, 2, 4].choose(self.random).expect("not empty") {
            let (key, read) = self.choose_target()?;
            if writes.iter().all(|write| write.key != key) {
                let value = self.random.random_bool(0.75).then(|| self.workload.generate_value(self.random));
                let (hash, replaces) = (value.as_ref().map(hash_value), read.as_ref().map(|read| read.id));
                descriptions.push(history::Write { key: key.clone(), value: hash, version: None, replaces });
                names_lost_write |= read.as_ref().map_or(Ok(false), |read| self.has_lost_write(read))?;
                writes.push(Write { key, value, replaces: read.map(|read| read.token) });
            }
        }
        let result = self.device.store.save_transaction(&writes);
        if names_lost_write {
            self.history.count_event("device.lost_write_refused");
            ensure!(
                matches!(result, Err(Error::Core(InvalidInput(_)))),
                "a transaction whose token names a lost write returned {result:?}"
            );
            return Ok(());
        }
        for (description, version) in descriptions.iter_mut().zip(result?) {
            description.version = Some(convert_version(version));
        }
        let replica = self.device.get_replica();
        self.history.record(Operation::Transaction { replica, writes: descriptions, outcome: WriteOutcome::Saved });
        Ok(())
    }

    fn submit_new_action(&mut self) -> Result<()> {
        use history::Consistency::{Escrow, Gated, Local};
        let id = self.workload.generate_id();
        let kinds =
            [("book", Gated), ("book", Gated), ("book", Gated), ("buy", Escrow), ("buy", Escrow), ("timer", Local)];
        // Without the policy every kind is gated.
        let kinds = if self.device.has_synchronized { &kinds[..] } else { &kinds[..1] };
        let (kind, consistency) = *kinds.choose(self.random).expect("not empty");
        // Such an action expires soon, or may be cancelled.
        let expects_refusal = self.random.random_bool(0.25);
        let expires_in_s = if expects_refusal { [1, 2, ACTION_EXPIRY_S] } else { [ACTION_EXPIRY_S; 3] };
        let mut action =
            Action { expires_in_s: expires_in_s.choose(self.random).copied(), ..Action::new(id.to_string(), kind) };
        let device = self.device.history_index;
        let mut description = history::Action { id, device, consistency, expects_refusal, ..Default::default() };
        if self.random.random_bool(0.8) {
            (action.executor, description.has_executor) = (Executor::Device, true);
            if consistency == Gated && self.random.random_bool(0.4) {
                let kinds = [kind, kind, kind, IDEMPOTENT_KIND, IDEMPOTENT_KIND, KIND_WITHOUT_TARGET];
                (action.executor, action.kind) =
                    (Executor::Cloud, kinds.choose(self.random).expect("not empty").to_string());
            }
        }
        let mut read_key = None;
        for _ in 0..self.random.random_range(0..if consistency == Escrow { 2 } else { 3 }) {
            let old_read = self.device.reads.choose(self.random).filter(|_| self.random.random_bool(0.2)).cloned();
            let read = old_read.map_or_else(|| self.read_random(), Ok)?;
            read_key = read_key.or(read.key);
            action.reads.push(read.token);
            description.reads.push(read.id);
        }
        if consistency == Escrow || consistency == Gated && self.random.random() {
            let amount = self.random.random_range(1..250);
            action.spend =
                Some(Spend { budget: if consistency == Escrow { self.escrow_budget } else { BUDGET }.into(), amount });
            description.spend = Some(history::Spend { budget: 0, amount });
        }
        if let Some(key) = self.workload.choose_idempotency_key(self.random).filter(|_| consistency == Gated) {
            (action.idempotency_key, description.idempotency_key) = (Some(key.to_string()), Some(key));
        }
        if self.random.random_bool(if consistency == Gated { 0.6 } else { 0.3 }) {
            let key = read_key.filter(|_| self.random.random_bool(0.7)).unwrap_or_else(|| self.choose_key());
            let value = self.random.random_bool(0.85).then(|| self.workload.generate_value(self.random));
            let hash = value.as_ref().map(hash_value);
            description.writes.push(history::Write { key: key.clone(), value: hash, version: None, replaces: None });
            action.writes.push(ActionWrite { key, value });
        }
        if let Some((fresh_device, history_index)) = self.fresh_device.filter(|_| consistency == Gated) {
            self.history.count_event("gate.fresh_from");
            action.fresh_from.push(fresh_device);
            self.history.record(Operation::FreshFrom { action: id, device: history_index });
        }
        if consistency == Escrow {
            // A restored store reports a share of 0 until it may spend again.
            let (device, amount) =
                (self.device.history_index, self.device.store.get_budget(self.escrow_budget)?.local_share);
            self.history.record(Operation::Share { device, budget: 0, amount, is_usable: true });
        }
        self.history.outcomes.add_action(&action, self.device.store.get_principal().device, self.device.has_cloud_link);
        self.device.submitted.push((action.clone(), description.clone()));
        self.submit_action(action, description)
    }

    fn cancel_action(&mut self) -> Result<()> {
        let mut submitted = self.device.submitted.iter().rev();
        let Some((action, description)) = submitted.find(|(_, description)| description.expects_refusal) else {
            return Ok(());
        };
        self.history.outcomes.record_cancellation(description.id);
        self.history.log(format_args!("Cancel {}", description.id));
        self.device.store.cancel_action(&action.request_id)?;
        self.device.record_decisions(self.history)
    }

    /// After a restore of the store, the application may have forgotten the action too.
    pub fn resubmit_action(&mut self, id: history::ActionId) -> Result<()> {
        self.device.revision += 1;
        self.device.held.remove(&id);
        self.history.outcomes.record_resubmission(id);
        match self.device.submitted.iter().find(|(_, description)| description.id == id).cloned() {
            Some((action, description)) => self.submit_action(action, description),
            None => Ok(()),
        }
    }

    pub(super) fn submit_action(&mut self, action: Action, description: history::Action) -> Result<()> {
        let (id, start_ns) = (description.id, self.history.read_clock_ns());
        let status = self.device.store.submit_action(action)?;
        if self.device.has_seen_deletion && status.detail.as_deref() == Some("the household was deleted") {
            self.history.outcomes.record_deletion_refusal(id);
        }
        self.history.record_since(start_ns, Operation::Submit(Box::new(description)));
        self.history.record_since(start_ns, Operation::Reply { action: id, state: convert_state(&status) });
        self.history.outcomes.record_write_versions(&status);
        if status.state == ActionState::Held {
            self.device.held.insert(id, status.request_id);
        }
        Ok(())
    }
}
