//! Plants each kind of violation in what a correct cloud would send, and expects the check to find it.

use homestate_core::{
    ActorId, Cursor, DeviceId, HouseholdId, Position,
    batch::{BatchBuilder, Operation, WriteHeader},
    contract::Reason,
    knowledge::VersionVector,
    log::Replica,
    record::{Positions, Record},
    wire::LogChunk,
};
use homestate_server::admin::{ItemDigest, ReplicaDigest, ValueDigest, VersionDigest};

use super::{
    actions::{ActionEntry, ActionPlan, Verdict},
    model::{Content, Model},
    replica::LightReplica,
};
use crate::fleet::{
    values::ValueGenerator,
    workload::{PassLimits, Workload, tests::STORM},
};

/// One write of a download.
struct Row {
    header: WriteHeader<'static>,
    value: Vec<u8>,
}

/// Device 0 has inserted a rule and a grant, and then overwritten the rule.
struct Fixture {
    workload: Workload,
    generators: Vec<ValueGenerator>,
    model: Model,
}

impl Fixture {
    fn new() -> Self {
        let workload = Workload::parse(STORM).unwrap();
        let generators: Vec<_> = workload.item_classes[..2].iter().map(ValueGenerator::calibrate).collect();
        let devices = [1, 2].map(|number| (DeviceId(number), ActorId(number)));
        let mut model = Model::new(&workload, HouseholdId::default(), &devices);
        let content = Content { workload: &workload, generators: &generators, household_index: 0 };
        model.insert_item(content, 0, 0, 0.0);
        model.insert_item(content, 0, 1, 0.0);
        model.save_write(content, 0, (0, [0].into_iter().collect()), true, 0.0);
        Self { workload, generators, model }
    }

    fn open_replica(&mut self, device_index: usize) -> LightReplica<'_> {
        let content = Content { workload: &self.workload, generators: &self.generators, household_index: 0 };
        LightReplica { model: &mut self.model, content, device_index, time_s: 0.0 }
    }

    fn read_upload(&mut self) -> Vec<Row> {
        let batch = self.open_replica(0).read_unpositioned(&VersionVector::default(), usize::MAX).unwrap().unwrap();
        let mut rows = Vec::new();
        let result = batch.visit_writes(|entry, value| {
            let header = WriteHeader { key: entry.header.key.to_owned().leak(), ..entry.header };
            rows.push(Row { header, value: value.to_vec() });
            Ok::<_, homestate_core::Error>(())
        });
        result.map(|()| rows).unwrap()
    }

    /// Returns whether the device accepted the rows.
    fn deliver_rows(&mut self, device_index: usize, rows: &[Row], first_position: Position) -> bool {
        let mut builder = BatchBuilder::default();
        rows.iter().for_each(|row| builder.push(&row.header, &row.value));
        let positions = Positions::new_contiguous(first_position, rows.len());
        let chunk = LogChunk {
            actors: Vec::new(),
            through: Cursor { position: positions.get_last(), ..Cursor::default() },
            after: Cursor::default(),
            epochs: Vec::new(),
            records: vec![Record { positions, batch: builder.finish() }],
            assignments: Vec::new(),
            required_head: None,
            required_writes: VersionVector::default(),
        };
        self.open_replica(device_index).apply_chunk(&chunk).is_ok()
    }

    /// The three writes get the positions 11, 12 and 13.
    fn create_synchronized() -> (Self, Vec<Row>) {
        let mut fixture = Self::new();
        let rows = fixture.read_upload();
        assert!(fixture.deliver_rows(0, &rows, 11) && fixture.deliver_rows(1, &rows, 11));
        (fixture, rows)
    }
}

#[test]
fn a_download_must_have_the_uploaded_writes_in_causal_order() {
    type Mutation = fn(&mut Vec<Row>);
    let cases: [(Mutation, Option<&str>); 9] = [
        (|_| {}, None),
        (|rows| (rows[0].header.operation, rows[0].value) = (Operation::Retire, Vec::new()), None),
        (|rows| (rows[1].header.operation, rows[1].value) = (Operation::Retire, Vec::new()), Some("differs")),
        (|rows| rows[1].value[0] ^= 1, Some("differs")),
        (|rows| rows[1].header.key = "grant/other", Some("differs")),
        (|rows| rows[2].header.supersedes.clear(), Some("differs")),
        (|rows| drop(rows.remove(1)), Some("without a write that precedes it")),
        (|rows| rows[2].header.version.sequence = 4, Some("no device wrote")),
        (|rows| rows[2].header.version.actor = ActorId(9), Some("no device wrote")),
    ];
    for (mutate, expected) in cases {
        let mut fixture = Fixture::new();
        let mut rows = fixture.read_upload();
        mutate(&mut rows);
        assert_eq!(fixture.deliver_rows(1, &rows, 1), expected.is_none(), "{expected:?}");
        let result = &fixture.model.result;
        assert_eq!(result.pass.promise_violation_count, u64::from(expected.is_some()));
        assert!(expected.is_none_or(|text| result.findings[0].contains(text)), "{:?}", result.findings);
    }
}

#[test]
fn two_devices_must_get_the_same_positions() {
    let mut fixture = Fixture::new();
    let rows = fixture.read_upload();
    assert!(fixture.deliver_rows(0, &rows, 1) && !fixture.deliver_rows(1, &rows, 2));
    assert!(fixture.model.result.findings[0].contains("the positions 1 and 2"));
}

#[test]
fn every_replica_must_end_with_exactly_the_live_values() {
    let describe_row = |Row { header, value }: &Row| {
        let value = Some(ValueDigest { byte_count: value.len() as u32, crc32: crc32fast::hash(value) });
        let versions = vec![VersionDigest { version: header.version, device: header.device, value }];
        ItemDigest { key: header.key.to_owned(), versions }
    };
    let (fixture, mut rows) = Fixture::create_synchronized();
    let count_divergent = |model: &Model, rows: &[Row]| {
        let digest = ReplicaDigest { items: rows.iter().map(describe_row).collect(), ..ReplicaDigest::default() };
        let mut model = model.clone();
        model.check_replicas(&fixture.workload, &[(0, digest)]);
        model.result.pass.divergent_replica_count
    };
    assert_eq!(
        [&rows[1..], &rows[2..], &rows[..], &rows[..2]].map(|rows| count_divergent(&fixture.model, rows)),
        [0, 1, 1, 1]
    );
    assert_eq!(count_divergent(&Fixture::new().model, &rows[1..]), 1, "device 1 has received nothing");
    rows[1].value[0] ^= 1;
    assert_eq!(count_divergent(&fixture.model, &rows[1..]), 1);
}

/// Device 1 had seen the first two writes. The record follows `position`.
fn build_action(plan: ActionPlan, reason: Option<Reason>, position: Position) -> ActionEntry {
    ActionEntry {
        plan: ActionPlan { device_index: 1, seen: [2, 0].into_iter().collect(), ..plan },
        decided_s: Some(1.0),
        min_position: Some(12),
        verdict: Some(Verdict { reason, position }),
        record_position: Some(position + 1),
        ..ActionEntry::default()
    }
}

#[test]
fn each_decision_must_follow_from_the_log_before_it() {
    let read_key = |key_index| ActionPlan { key_indexes: vec![key_index], ..ActionPlan::default() };
    let read_rules = || ActionPlan { reads_rules: true, ..ActionPlan::default() };
    let spend = |amount| ActionPlan { spend: Some((0, amount)), ..ActionPlan::default() };
    let (stale, over_budget) = (Some(Reason::StaleRead), Some(Reason::OverBudget));
    // The counts are of violations, unjustified refusals and undecided actions. The budget's limit is 80,000.
    let cases = [
        (vec![build_action(read_key(0), None, 12), build_action(read_key(1), None, 13)], [0, 0, 0]),
        (vec![build_action(read_key(0), stale, 13), build_action(read_rules(), stale, 14)], [0, 0, 0]),
        (vec![build_action(read_key(0), None, 13), build_action(read_rules(), None, 14)], [2, 0, 0]),
        (vec![build_action(read_key(0), stale, 12), build_action(read_key(1), stale, 13)], [0, 2, 0]),
        (vec![build_action(read_key(1), Some(Reason::Policy), 13)], [0, 1, 0]),
        (vec![build_action(read_key(1), None, 11)], [1, 0, 0]),
        (vec![build_action(spend(2), over_budget, 14), build_action(spend(79_999), None, 13)], [0, 0, 0]),
        (vec![build_action(spend(1), over_budget, 14), build_action(spend(79_999), None, 13)], [0, 1, 0]),
        (vec![build_action(spend(2), None, 14), build_action(spend(79_999), None, 13)], [1, 0, 0]),
        (vec![ActionEntry { record_position: None, ..build_action(spend(1), None, 13) }], [1, 0, 0]),
        (vec![ActionEntry { decided_s: None, ..build_action(spend(1), None, 13) }], [0, 0, 1]),
    ];
    let (fixture, _) = Fixture::create_synchronized();
    for (index, (actions, expected)) in cases.into_iter().enumerate() {
        let mut model = Model { actions, ..fixture.model.clone() };
        model.check_decisions(&fixture.workload);
        let PassLimits { promise_violation_count, unjustified_refusal_count, undecided_action_count, .. } =
            model.result.pass;
        assert_eq!(
            [promise_violation_count, unjustified_refusal_count, undecided_action_count],
            expected,
            "case {index}"
        );
    }
}

#[test]
fn an_action_must_keep_its_first_decision() {
    let mut model = Model { actions: vec![build_action(ActionPlan::default(), None, 13)], ..Fixture::new().model };
    model.record_verdict(0, Verdict { reason: None, position: 13 }, 1, 0.0);
    assert_eq!(model.result.pass.promise_violation_count, 0);
    model.record_verdict(0, Verdict { reason: None, position: 14 }, 1, 0.0);
    model.record_verdict(0, Verdict { reason: Some(Reason::StaleRead), position: 13 }, 0, 0.0);
    assert_eq!(model.result.pass.promise_violation_count, 2);
}
