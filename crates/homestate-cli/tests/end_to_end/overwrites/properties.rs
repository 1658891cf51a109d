//! Drives each interface with seeded reads and writes of every kind, alone and against other writers.
//!
//! A value may vanish only if its superseder had been given it, had written it, or asked for an overwrite. A lone writer gets
//! no conflict. `PROPTEST_RNG_SEED` and `PROPTEST_CASES` select the cases.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::json;

use super::clients::{Binding, Client, Library, ReadKind, WriteKind, WriteRequest};
use crate::{http::HttpClient, mcp::Agent, service_api::build_client, support::*};

const DEFAULT_CASE_COUNT: u64 = 12;
const STEP_COUNT: usize = 14;
const READ_KINDS: [ReadKind; 5] =
    [ReadKind::Get, ReadKind::List, ReadKind::Conflicts, ReadKind::Search, ReadKind::Export];
const WRITE_KINDS: [WriteKind; 8] = [
    WriteKind::Put,
    WriteKind::Delete,
    WriteKind::Import,
    WriteKind::LocalAction,
    WriteKind::GatedAction,
    WriteKind::Group,
    WriteKind::SuccessWrite,
    WriteKind::Report,
];

struct Household {
    /// Its reads are those of no client.
    cloud: HttpClient,
    /// Named callers of two daemons. The first daemon serves the clients under test.
    other_writers: [HttpClient; 2],
    daemons: [Daemon; 2],
    hub: Device,
    /// No daemon serves it.
    tablet: Device,
    fixture: Fixture,
}

impl Household {
    fn start() -> Self {
        let fixture = Fixture::start();
        let [hub, phone, tablet] = fixture.join_owners(["hub", "phone", "tablet"]);
        let policy = json!({ "kinds": { "set_timer": { "consistency": "local" }, "plan": {} } });
        hub.run_with_input(&["policy", "set", "-"], policy.to_string()).expect_json(0);
        sync_devices(&[&hub, &tablet]);
        let daemons = [&hub, &phone].map(|device| device.start_daemon(&[]));
        let other_writers =
            daemons.each_ref().map(|daemon| HttpClient::for_daemon(daemon).with_header("homestate-caller", "other"));
        Self { cloud: build_client(&fixture, 0, &fixture.household), other_writers, daemons, hub, tablet, fixture }
    }

    fn connect_to_hub(&self) -> HttpClient {
        HttpClient::for_daemon(&self.daemons[0])
    }

    /// `with_client` runs a case with its client. `sync_client` synchronizes that client's store, unless it is the hub's.
    fn check_cases(
        &self,
        has_identity: bool,
        sync_client: impl Fn(),
        with_client: impl Fn(&mut dyn FnMut(&dyn Client)),
    ) {
        let read_setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
        let first_seed = read_setting("PROPTEST_RNG_SEED").unwrap_or(0);
        let (mut saved_count, mut protected_count) = (0, 0);
        for seed in (first_seed..).take(read_setting("PROPTEST_CASES").unwrap_or(DEFAULT_CASE_COUNT) as usize) {
            with_client(&mut |client| {
                let mut case = Case::new(self, client, &sync_client, has_identity, seed);
                (0..STEP_COUNT).for_each(|_| case.run_step());
                (saved_count, protected_count) =
                    (saved_count + case.saved_count, protected_count + case.protected_count);
            });
        }
        assert!(saved_count > 0 && protected_count > 0, "{saved_count} saved writes, {protected_count} kept versions");
    }
}

/// The steps on one key.
struct Case<'a> {
    household: &'a Household,
    client: &'a dyn Client,
    sync_client: &'a dyn Fn(),
    has_identity: bool,
    seed: u64,
    random: StdRng,
    key: String,
    is_lone_writer: bool,
    has_read: bool,
    /// The saved values that no writer was entitled to supersede.
    required_values: BTreeSet<String>,
    /// The values that the client has been given, or has written.
    known_values: BTreeSet<String>,
    steps: Vec<String>,
    saved_count: usize,
    /// The client's writes that met an unknown value.
    protected_count: usize,
}

impl<'a> Case<'a> {
    fn new(
        household: &'a Household,
        client: &'a dyn Client,
        sync_client: &'a dyn Fn(),
        has_identity: bool,
        seed: u64,
    ) -> Self {
        Self {
            household,
            client,
            sync_client,
            has_identity,
            seed,
            random: StdRng::seed_from_u64(seed),
            key: format!("trip/{seed}/seat"),
            is_lone_writer: seed.is_multiple_of(3),
            has_read: false,
            required_values: BTreeSet::new(),
            known_values: BTreeSet::new(),
            steps: Vec::new(),
            saved_count: 0,
            protected_count: 0,
        }
    }

    fn build_value(&self, writer: &str) -> String {
        format!("{writer}-{}-{}-value", self.seed, self.steps.len())
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..10) {
            0..2 => return self.read_key(),
            2..5 if !self.is_lone_writer => {
                let write = self.plan_other_write();
                write();
            }
            5 if !self.is_lone_writer => {
                let write = self.plan_other_write();
                std::thread::scope(|scope| {
                    scope.spawn(write);
                    self.write_key();
                });
            }
            _ => self.write_key(),
        }
        self.check_item();
    }

    fn read_key(&mut self) {
        let kind = *READ_KINDS.choose(&mut self.random).unwrap();
        let Some(result) = self.client.read(kind, &self.key) else { return };
        self.steps.push(format!("{kind:?}"));
        self.has_read |= result.contains(&self.key) || !matches!(kind, ReadKind::Conflicts | ReadKind::Search);
        if self.has_identity {
            self.known_values.extend(self.required_values.iter().filter(|value| result.contains(*value)).cloned());
        }
    }

    /// Returns another writer's put, which supersedes all that it has read.
    fn plan_other_write(&mut self) -> impl FnOnce() + Send + use<'a> {
        let (index, value) = (self.random.random_range(0..2), self.build_value("other"));
        let (writer, key) = (&self.household.other_writers[index], self.key.clone());
        let item = writer.post("get", json!({ "key": key }));
        self.required_values.retain(|required| !item.to_string().contains(required));
        self.required_values.insert(value.clone());
        self.steps.push(format!("{value} by writer {index}"));
        move || _ = writer.post("put", json!({ "key": key, "value": value, "replaces": item["token"] }))
    }

    fn write_key(&mut self) {
        let (kind, value) = (*WRITE_KINDS.choose(&mut self.random).unwrap(), self.build_value("client"));
        let overwrite = self.random.random_ratio(1, if self.has_identity { 8 } else { 2 });
        // The `writes_on_success` of a client without an identity are not its own.
        let adds_success_write = kind == WriteKind::Report && self.seed % 2 == 1 && (self.has_identity || overwrite);
        let kind = if adds_success_write { WriteKind::ReportAfterSuccessWrite } else { kind };
        let request = WriteRequest { kind, key: &self.key, value: &value, overwrite };
        let Some(is_saved) = self.client.write(&request) else { return };
        self.steps.push(format!("{request:?}, saved: {is_saved}"));
        let is_overwrite = overwrite || (!self.has_read && self.client.overwrites_unread_key());
        self.protected_count += usize::from(!is_overwrite && !self.required_values.is_subset(&self.known_values));
        if is_saved {
            self.saved_count += 1;
            self.required_values.retain(|required| !is_overwrite && !self.known_values.contains(required));
            self.required_values.extend((kind != WriteKind::Delete).then(|| value.clone()));
            self.known_values.extend(self.has_identity.then_some(value));
        }
    }

    fn check_item(&mut self) {
        // The authority may answer an upload with writes of its own.
        for _ in 0..2 {
            (self.sync_client)();
            self.household.other_writers.iter().for_each(|writer| _ = writer.post("sync", json!({})));
        }
        (self.sync_client)();
        let item = self.household.cloud.post("get", json!({ "key": self.key }));
        let versions = item["versions"].as_array().unwrap().iter();
        let values = BTreeSet::from_iter(versions.filter_map(|version| Some(version["value"].as_str()?.to_owned())));
        let context = format!("seed {}: the values are {values:?} after {:#?}", self.seed, self.steps);
        assert!(self.required_values.is_subset(&values), "expected {:?} to stay; {context}", self.required_values);
        assert!(!self.is_lone_writer || item["conflict"] == false, "a lone writer has a conflict; {context}");
        self.required_values = values;
    }
}

#[test]
fn an_anonymous_client_supersedes_only_with_overwrite() {
    let household = Household::start();
    household.check_cases(false, || {}, |run_case| run_case(&household.connect_to_hub()));
}

#[test]
fn a_named_caller_supersedes_only_what_it_knows() {
    let household = Household::start();
    let client = household.connect_to_hub().with_header("homestate-caller", "planner");
    household.check_cases(true, || {}, |run_case| run_case(&client));
}

#[test]
fn a_session_supersedes_only_what_it_knows() {
    let household = Household::start();
    let client = household.connect_to_hub().with_header("homestate-session", "planner");
    household.check_cases(true, || {}, |run_case| run_case(&client));
}

#[test]
fn the_cloud_service_supersedes_only_what_it_knows() {
    let household = Household::start();
    household.check_cases(true, || {}, |run_case| run_case(&household.cloud));
}

#[test]
fn a_command_of_a_daemon_supersedes_only_what_it_knows() {
    let household = Household::start();
    household.check_cases(true, || {}, |run_case| run_case(&household.hub));
}

#[test]
fn a_command_without_a_daemon_supersedes_only_what_it_knows() {
    let household = Household::start();
    household.check_cases(true, || sync_devices(&[&household.tablet]), |run_case| run_case(&household.tablet));
}

#[test]
fn a_model_supersedes_only_what_it_knows() {
    let household = Household::start();
    household.check_cases(true, || {}, |run_case| run_case(&Agent::connect(&household.hub)));
}

#[test]
fn a_library_handle_supersedes_only_what_it_knows() {
    let household = Household::start();
    let library = Library::open(&household.fixture, &household.tablet);
    household.check_cases(true, || library.synchronize(), |run_case| run_case(&library));
}

#[test]
fn a_binding_supersedes_only_what_it_knows() {
    let household = Household::start();
    let library = Library::open(&household.fixture, &household.tablet);
    household.check_cases(true, || library.synchronize(), |run_case| run_case(&Binding(&library)));
}
