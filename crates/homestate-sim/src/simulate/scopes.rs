//! Private scopes, and the promise that neither their plaintext nor their keys reach a device outside their audience.
//!
//! The devices with an odd id are the audience. Every plaintext has [`MARKER`]. The check searches what each device has sent,
//! received and stored, decompressed, and it must find the marker and the keys where they belong.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use homestate::{
    DeviceId, Store,
    action::{Action, ActionState, ActionWrite, Effect, Executor},
};
use homestate_core::{
    Error, HouseholdId,
    request::{Request, Response},
    scope::{self, ScopeId, ScopeKey, ScopeRecord, StoredScopeKey},
    view::ItemView,
    wire::Message,
};
use memchr::memmem;
use rand::{Rng as _, seq::IndexedRandom};

use super::{
    cloud::Cloud,
    household::Household,
    kinds::Kind,
    lost_logs::LostLogs,
    requests::{MEMBER, Purpose},
};

const OUTSIDER: &str = "outsider";
pub(super) const GUEST: &str = "guest";
const GUEST_DEVICE: DeviceId = DeviceId(3);
const MARKER: &str = "marked-plaintext";
/// Is in a value that every device receives. It is large enough to be compressed.
const CONTROL_MARKER: &str = "control-plaintext";
const MAX_SCOPE_COUNT: usize = 3;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// With these, a saved write may be lost.
const LOSSY_KINDS: [Kind; 6] =
    [Kind::DeviceRestore, Kind::DeviceDamage, Kind::Removal, Kind::Override, Kind::Deletion, Kind::Leaves];
/// With these, a restored cloud may decide without a device's report.
const REPEATING_KINDS: [Kind; 4] = [Kind::Override, Kind::Removal, Kind::CombinedLoss, Kind::DeviceDamage];

/// A leak that the workload causes on purpose, to show that the check detects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leak {
    /// In a compressed value that every device receives.
    SentPlaintext,
    SentKey,
    /// In an outsider's store, and in no message.
    StoredPlaintext,
    StoredKey,
}

#[derive(Default)]
pub struct ScopeChecker {
    pub is_enabled: bool,
    /// [`GUEST_DEVICE`] has a member of its own, whose removal removes it.
    pub has_guest: bool,
    pub leak: Option<Leak>,
    /// The stored idempotency key, or else the stored request id, of each effect that has happened.
    effect_ids: Vec<String>,
    records: Vec<ScopeRecord>,
    /// The messages of the outsiders and of the audience, in that order.
    traffic: [Vec<u8>; 2],
    /// By scope and key, each value that was written there.
    values: BTreeMap<(ScopeId, String), BTreeSet<String>>,
    /// The scopes and keys that one saved put has written.
    unique_keys: Vec<(ScopeId, String)>,
}

impl ScopeChecker {
    pub fn get_member(&self, device: DeviceId) -> &'static str {
        if self.is_enabled && device.0.is_multiple_of(2) {
            OUTSIDER
        } else if self.has_guest && device == GUEST_DEVICE {
            GUEST
        } else {
            MEMBER
        }
    }

    pub fn record_effect(&mut self, effect: &Effect) {
        self.effect_ids.push(effect.idempotency_key.clone().unwrap_or_else(|| effect.request_id.clone()));
    }

    /// `values` are those of the scope `record`, each with its key. A restore may give two scopes one name, but not one id.
    fn check_values(&self, record: &ScopeRecord, values: &[(&str, &[u8])], may_lose_writes: bool) -> Result<()> {
        let ScopeRecord { id, name, .. } = record;
        for &(key, value) in values {
            let (written, value) = (self.values.get(&(*id, key.to_owned())), String::from_utf8_lossy(value));
            ensure!(written.is_some_and(|written| written.contains(&*value)), "{name} has the unwritten {key}={value}");
        }
        for (_, key) in self.unique_keys.iter().filter(|(scope, _)| scope == id && !may_lose_writes) {
            ensure!(values.iter().any(|(shown, _)| shown == key), "{name} has lost the saved put of {key}");
        }
        Ok(())
    }

    pub fn record_messages(&mut self, store: &Store, messages: &[Message]) -> Result<()> {
        for message in messages.iter().filter(|_| self.is_enabled) {
            append_expanded(&mut self.traffic[usize::from(is_audience(store))], &postcard::to_stdvec(message)?);
        }
        Ok(())
    }
}

fn is_audience(store: &Store) -> bool {
    store.get_principal().member == MEMBER
}

/// Appends `bytes` with the content of each zstd frame in place of the frame, whose literals could spell another value.
fn append_expanded(output: &mut Vec<u8>, mut bytes: &[u8]) {
    while let Some(offset) = memmem::find(bytes, &ZSTD_MAGIC) {
        let frame = &bytes[offset..];
        let result = zstd::Decoder::with_buffer(frame).map(|decoder| {
            let (mut decoder, mut content) = (decoder.single_frame(), Vec::new());
            let is_whole = std::io::copy(&mut decoder, &mut content).is_ok();
            (content, is_whole.then(|| decoder.finish()))
        });
        output.extend(&bytes[..offset]);
        match result {
            Ok((content, Some(rest))) if rest.len() < frame.len() => {
                output.extend(content);
                bytes = rest;
            }
            // A fragment has only the start of a frame, whose raw bytes stay.
            partial => {
                output.extend(partial.into_iter().flat_map(|(content, _)| content).chain(ZSTD_MAGIC));
                bytes = &frame[ZSTD_MAGIC.len()..];
            }
        }
    }
    output.extend(bytes);
}

/// Returns every column of every table, expanded.
pub(super) fn dump_store(store: &Store) -> Result<Vec<u8>> {
    Ok(store.read(|transaction| {
        let (connection, mut output) = (transaction.get_connection(), Vec::new());
        let mut tables = connection.prepare("SELECT name FROM sqlite_schema WHERE type = 'table'")?;
        for table in tables.query_map([], |row| row.get::<_, String>(0))? {
            let mut statement = connection.prepare(&format!("SELECT * FROM {}", table?))?;
            let (column_count, mut rows) = (statement.column_count(), statement.query([])?);
            while let Some(row) = rows.next()? {
                for index in 0..column_count {
                    append_expanded(&mut output, row.get_ref(index)?.as_bytes().unwrap_or_default());
                }
            }
        }
        Ok(output)
    })?)
}

pub(super) fn contains(bytes: &[u8], pattern: impl AsRef<[u8]>) -> bool {
    memmem::find(bytes, pattern.as_ref()).is_some()
}

/// Returns the key of `scope_id` if a replaced cluster had it, and the restore lost it through a gap in the archive.
fn find_lost_key<'a>(
    restores: impl IntoIterator<Item = &'a mut LostLogs>,
    household: HouseholdId,
    scope_id: ScopeId,
) -> Result<Option<ScopeKey>> {
    for logs in restores.into_iter().filter(|logs| logs.has_gap) {
        if let Some(stored) = StoredScopeKey::load(logs.replaced.get_log(household), scope_id)?
            && StoredScopeKey::load(logs.kept.get_log(household), scope_id)?.is_none()
        {
            return Ok(Some(stored.key));
        }
    }
    Ok(None)
}

impl Household {
    /// Requests a new private scope, from the store `sender` or else from the operator.
    pub fn request_scope(&mut self, cloud: &mut Cloud, sender: Option<usize>) -> Result<()> {
        let records = &mut self.history.scopes.records;
        let index = records.len();
        records.push(ScopeRecord::new(self.random.random(), &format!("private-{index}"), &[MEMBER.to_owned()])?);
        self.send_scope_request(cloud, index, sender);
        Ok(())
    }

    fn send_scope_request(&mut self, cloud: &mut Cloud, index: usize, sender: Option<usize>) {
        let request = Request::Scope(scope::Request::Create(self.history.scopes.records[index].clone()));
        self.send_request(cloud, Purpose::Scope { index, sender }, sender, request);
    }

    pub(super) fn handle_scope_result(
        &mut self,
        cloud: &mut Cloud,
        (index, sender): (usize, Option<usize>),
        result: homestate_core::Result<Response>,
    ) -> Result<()> {
        match result {
            Ok(Response::Scope(scope::Response::Created(_))) => self.history.count_event("scope.created"),
            Ok(Response::Scope(scope::Response::KeyStored)) => {
                self.history.count_event("scope.key_archived");
                self.send_scope_request(cloud, index, sender);
            }
            Err(Error::PermissionDenied(_) | Error::Unavailable(_)) if cloud.was_restored() => {
                self.send_scope_request(cloud, index, sender)
            }
            // The audience's only device is gone.
            Err(Error::InvalidInput(_)) if !self.history.outcomes.removed_devices.is_empty() => {}
            other => bail!("the creation of scope {index} returned {other:?}"),
        }
        Ok(())
    }

    /// Lets any device create a scope, or write, or submit an action in one.
    pub fn run_scope_client(&mut self, cloud: &mut Cloud) -> Result<()> {
        let index = self.random.random_range(0..self.devices.len());
        if self.devices[index].store.is_repairing() || !self.random.random_bool(0.3) {
            return Ok(());
        }
        if self.history.scopes.records.len() < MAX_SCOPE_COUNT && self.random.random_bool(0.03) {
            return self.request_scope(cloud, Some(index));
        }
        let (device, checker) = (&mut self.devices[index], &mut self.history.scopes);
        let name = checker.records.choose(&mut self.random).expect("the setup creates one").name.clone();
        let Ok(scoped) = device.store.open_scope(name.as_str()) else { return Ok(()) };
        ensure!(is_audience(&device.store), "an outsider has opened {name}");
        if device.store.read(|view| Ok(view.check_subscribed(&scoped.get_scope().encode_prefix("")?).is_err()))? {
            return Ok(());
        }
        device.revision += 1;
        let scope_id = scoped.get_scope().get_id().expect("it is named");
        let (id, is_unique) = (self.workload.generate_id(), self.random.random_bool(0.4));
        let key = format!("{MARKER}/{}", if is_unique { id } else { 0 });
        let value = format!("{MARKER}-{id} ").repeat(*[1, 200].choose(&mut self.random).expect("not empty"));
        checker.values.entry((scope_id, key.clone())).or_default().insert(value.clone());
        if is_unique || self.random.random() {
            scoped.put(&key, &value)?;
            checker.unique_keys.extend(is_unique.then_some((scope_id, key)));
            self.history.count_event("scope.put");
            return self.plant_leak(index, scope_id);
        }
        let is_local = device.has_synchronized && self.random.random();
        // A part of the actions repeat an idempotency key.
        let key_index = if self.random.random() { id } else { id % 4 };
        device.store.submit_action(Action {
            executor: Executor::Device,
            scope: Some(name),
            reads: vec![scoped.list(&format!("{MARKER}/"))?.token],
            writes: vec![ActionWrite { key, value: Some(value.into()) }],
            payload: Some(serde_json::Value::from(MARKER).into()),
            idempotency_key: (!is_local).then(|| format!("{MARKER}-{key_index}")),
            accept_conflicts: true,
            ..Action::new(format!("{MARKER}-{id}"), if is_local { "timer" } else { "book" })
        })?;
        self.history.count_event("scope.action");
        Ok(())
    }

    /// `index` is that of a store that has the key of `scope_id`.
    fn plant_leak(&mut self, index: usize, scope_id: ScopeId) -> Result<()> {
        let Some(leak) = self.history.scopes.leak else { return Ok(()) };
        let key = self.devices[index].store.read(|view| Ok(view.read_scope_key(scope_id)?))?;
        let secret = match leak {
            Leak::SentPlaintext | Leak::StoredPlaintext => MARKER.as_bytes().to_vec(),
            Leak::SentKey | Leak::StoredKey => key.expect("the scope was open").0.to_vec(),
        };
        if matches!(leak, Leak::SentPlaintext | Leak::SentKey) {
            return self.save_shared_value("leak", secret.repeat(500));
        }
        for device in self.devices.iter().filter(|device| !is_audience(&device.store)) {
            device.store.write(|transaction| transaction.write_document("leak", &secret))?;
        }
        Ok(())
    }

    pub fn save_control_value(&mut self) -> Result<()> {
        self.save_shared_value("control", CONTROL_MARKER.repeat(500).into())
    }

    /// Saves `value` in a scope that is not private, whose record need not exist for that.
    fn save_shared_value(&mut self, key: &str, value: Vec<u8>) -> Result<()> {
        let scope = scope::Scope::new(ScopeId::new(0, false), None).expect("it is not private");
        let (key, value) = scope.encode_write(key, Some(value.into()), &[])?;
        let device = self.devices.iter_mut().find(|device| is_audience(&device.store)).expect("device 1 has enrolled");
        device.revision += 1;
        let write = homestate_core::item::PreparedWrite { key, value, basis: Default::default() };
        device.store.write(|transaction| Ok(homestate_core::view::Transaction::write(transaction, write)?))?;
        Ok(())
    }

    /// Returns, by scope name, each private scope's key that a gap in the archive has lost, and that no store has.
    pub(super) fn list_keyless_scopes(&self, cloud: &mut Cloud) -> Result<BTreeMap<String, ScopeKey>> {
        let (log, mut lost_keys) = (cloud.cluster.reference.get_log(self.id), BTreeMap::new());
        for record in scope::list_scopes(log)?.into_iter().filter(|record| record.id.is_private()) {
            let Some(key) = find_lost_key(cloud.lost_logs.values_mut(), self.id, record.id)? else { continue };
            let mut has_key = StoredScopeKey::load(log, record.id)?.is_some();
            for device in &self.devices {
                has_key |= device.store.read(|view| Ok(view.read_scope_key(record.id)?))?.is_some();
            }
            lost_keys.extend((!has_key).then_some((record.name, key)));
        }
        Ok(lost_keys)
    }

    /// Call it after a full sync.
    pub fn check_scopes(&mut self, cloud: &mut Cloud) -> Result<()> {
        let lost_keys = self.list_keyless_scopes(cloud)?;
        let is_checked = |name: &String| name.starts_with("private-") && !lost_keys.contains_key(name);
        let log = cloud.cluster.reference.get_log(self.id);
        let mut keys = Vec::new();
        for record in scope::list_scopes(log)?.into_iter().filter(|record| is_checked(&record.name)) {
            let Some(stored) = StoredScopeKey::load(log, record.id)? else {
                bail!("the cloud has lost the key of {record:?}")
            };
            keys.push(stored.key);
            self.check_scope_items(&record)?;
        }
        let [outsider_traffic, audience_traffic] = &self.history.scopes.traffic;
        let count_keys = |bytes: &[u8]| keys.iter().filter(|ScopeKey(key)| contains(bytes, key)).count();
        let check_outsider = |bytes: &[u8], source: &str| {
            ensure!(!contains(bytes, MARKER), "a private scope's plaintext is in an outsider's {source}");
            let has_key = keys.iter().chain(lost_keys.values()).any(|ScopeKey(key)| contains(bytes, key));
            ensure!(!has_key, "a private scope's key is in an outsider's {source}");
            Ok(())
        };
        check_outsider(outsider_traffic, "traffic")?;
        // Only decompression shows the marker twice in a row.
        ensure!(
            contains(outsider_traffic, CONTROL_MARKER.repeat(2)) || self.kinds.contains(Kind::Leaves),
            "the search misses the control"
        );
        for store in self.devices.iter().map(|device| &device.store) {
            let bytes = dump_store(store)?;
            if is_audience(store) {
                ensure!(count_keys(&bytes) == keys.len(), "a store of the audience lacks a key");
                ensure!(
                    count_keys(audience_traffic) == keys.len(),
                    "the search misses a key in the audience's traffic"
                );
            } else {
                check_outsider(&bytes, "store")?;
            }
        }
        self.history.count_event("checked.privacy");
        self.check_scope_effects()
    }

    /// No action and no idempotency key has two effects.
    fn check_scope_effects(&mut self) -> Result<()> {
        if REPEATING_KINDS.iter().any(|kind| self.kinds.contains(*kind)) {
            return Ok(());
        }
        let mut known_ids = BTreeSet::new();
        for id in std::mem::take(&mut self.history.scopes.effect_ids) {
            // The ciphertext of an idempotency key differs by scope, and its hash does not.
            let id = id.rsplit('/').next().unwrap_or_default().to_owned();
            ensure!(known_ids.insert(id.clone()), "the private action or idempotency key {id:?} has had two effects");
            self.history.count_event("checked.private_effect");
        }
        Ok(())
    }

    /// The audience must agree on the items, which have only values that were written under their keys.
    fn check_scope_items(&mut self, record: &ScopeRecord) -> Result<()> {
        let (name, mut first_items) = (record.name.as_str(), None);
        let may_lose_writes = LOSSY_KINDS.iter().any(|kind| self.kinds.contains(*kind));
        for store in self.devices.iter().map(|device| &device.store).filter(|store| is_audience(store)) {
            let scoped = store.open_scope(name)?;
            if store.read(|view| Ok(view.check_subscribed(&scoped.get_scope().encode_prefix("")?).is_err()))? {
                continue;
            }
            let items = Vec::from_iter(scoped.list("")?.items.into_iter().map(|scoped| scoped.item));
            let values = items.iter().flat_map(|item| item.iter_values().map(|value| (item.key.as_str(), &value[..])));
            self.history.scopes.check_values(record, &Vec::from_iter(values), may_lose_writes)?;
            let expected = first_items.get_or_insert_with(|| items.clone());
            let differing =
                expected.iter().chain(&items).filter(|item| !expected.contains(item) || !items.contains(item));
            let differences = Vec::from_iter(differing);
            ensure!(*expected == items, "the audience disagrees on {name}: {differences:?}");
            let held = store
                .list_actions()?
                .into_iter()
                .find(|status| status.scope.is_some() && status.state == ActionState::Held);
            ensure!(held.is_none() || may_lose_writes, "a private action is still held: {held:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::system;

    use super::*;
    use crate::simulate::reference::Reference;

    #[test]
    fn scopes_of_one_name_are_checked_separately() {
        let [first, second] = [2, 4].map(|random| {
            let id = ScopeId::new(random, true);
            ScopeRecord { id, name: format!("private-0~{id}"), members: Vec::new(), has_cloud: false }
        });
        let checker = ScopeChecker {
            values: [((first.id, "key".to_owned()), ["value".to_owned()].into())].into(),
            unique_keys: vec![(first.id, "key".to_owned())],
            ..ScopeChecker::default()
        };
        let is_valid = |record, values: &[(&str, &[u8])]| checker.check_values(record, values, false).is_ok();
        assert!(is_valid(&first, &[("key", b"value")]) && is_valid(&second, &[]));
        assert!(!is_valid(&first, &[]) && !is_valid(&second, &[("key", b"value")]));
    }

    #[test]
    fn key_is_lost_only_by_a_gap_that_dropped_it() {
        let (household, id) = ("0-0000000000000001".parse().unwrap(), ScopeId::new(1, true));
        let record = ScopeRecord { id, name: "private-0".into(), members: Vec::new(), has_cloud: false };
        let value = system::encode_value(&StoredScopeKey { record, key: ScopeKey([7; _]) }).unwrap();
        let build_logs = |has_key: bool| {
            let mut logs = Reference::new(&[household]);
            if has_key {
                logs.households.get_mut(&household).unwrap().append_put(&StoredScopeKey::build_key(id), &value);
            }
            logs
        };
        let is_lost = |has_gap: bool, was_stored: bool, is_kept: bool| {
            let mut logs = LostLogs { kept: build_logs(is_kept), replaced: build_logs(was_stored), has_gap };
            find_lost_key([&mut logs], household, id).unwrap().is_some()
        };
        assert!(is_lost(true, true, false));
        assert_eq!([is_lost(false, true, false), is_lost(true, true, true), is_lost(true, false, false)], [false; 3]);
    }
}
