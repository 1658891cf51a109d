//! Audits, the authors of changed keys, and the listing of actions.

use homestate::{
    DeviceId,
    action::{
        Action, ActionAudit, ActionId, ActionQuery, ActionState, ActionStatus, Approver, Executor, Outcome, Reason,
        Report, Verdict,
    },
};
use homestate_core::contract::{self, Request};

use crate::{approvals, summaries::summarize_records, world::*};

const PAYLOAD: &str = r#"{"item":"headphones"}"#;

fn audit(world: &World, index: usize, request_id: &str) -> ActionAudit {
    world.get_store(index).audit_action(request_id).unwrap()
}

fn set_device_clocks(world: &World) {
    world.devices.iter().for_each(|device| device.clock.0.lock().0 = world.now_ms);
}

fn add_payload(action: Action) -> Action {
    Action { payload: Some(PAYLOAD.parse().unwrap()), ..action }
}

/// Returns each read with its values, and whether they are all that it returned.
fn list_reads(audit: &ActionAudit) -> Vec<(&str, Vec<&[u8]>, bool)> {
    let reads = audit.reads.iter().map(|read| {
        (&*read.key, read.items.iter().filter_map(|item| item.value.as_deref()).collect(), read.has_all_items)
    });
    reads.collect()
}

fn list_changes(status: &ActionStatus) -> Vec<(&str, DeviceId, Option<&str>)> {
    status.changes.iter().map(|change| (&*change.key, change.device, change.member.as_deref())).collect()
}

#[test]
fn approver_audits_the_reads_payload_policy_and_times_after_later_changes() {
    let mut world = approvals::create_world();
    let store = world.get_store(WATCH);
    let version = store.put("wish", "headphones").unwrap();
    store.put("rule/1", "no toys").unwrap();
    let reads =
        vec![store.get("wish").unwrap().token, store.list("rule/").unwrap().token, store.get("ban").unwrap().token];
    let submitted_at_ms = world.now_ms;
    world.submit(WATCH, Action { reads, executor: Executor::Device, ..add_payload(build_purchase("order", 90)) });
    assert_eq!(audit(&world, WATCH, "order").reads.len(), 3, "an unsent action has only its entry");
    world.advance_time(1000);
    world.sync(WATCH);
    world.change_leader();
    world.advance_time(1000);
    approvals::answer_action(&mut world, PHONE, "order", Verdict::Approved).unwrap();
    let decided_at_ms = world.now_ms;
    world.sync_all();
    let first = audit(&world, PHONE, "order");
    assert_eq!(
        list_reads(&first),
        [("wish", vec![&b"headphones"[..]], true), ("rule/", vec![b"no toys"], true), ("ban", vec![], true)]
    );
    world.get_store(WATCH).report_outcome("order", Report { charged: Some(95), ..Outcome::Succeeded.into() }).unwrap();
    ["wish", "rule/2"].into_iter().for_each(|key| _ = world.get_store(PHONE).put(key, "later").unwrap());
    world.set_policy("{}");
    (0..2).for_each(|_| world.sync_all());
    let later = audit(&world, PHONE, "order");
    assert_eq!(list_reads(&later)[..2], [("wish", vec![], false), ("rule/", vec![&b"no toys"[..]], false)]);
    assert_eq!((&later.reads[0].versions, later.member.as_deref()), (&vec![version], Some("kim")));
    assert_eq!(later.approved_by, Some(Approver { member: "gisela".into(), device: get_device_id(PHONE) }));
    assert_eq!((later.submitted_at_ms, later.decided_at_ms), (Some(submitted_at_ms), Some(decided_at_ms)));
    assert_eq!((later.payload.unwrap().as_str(), later.unapproved_amount), (PAYLOAD, 5));
    assert_eq!(later.policy.unwrap().approval.unwrap().above, Some(50));
}

#[test]
fn only_the_submitter_audits_a_payload_that_needs_no_approval_or_webhook() {
    let mut world = approvals::create_world();
    let actions = [
        build_purchase("escrow", 10),
        Action { executor: Executor::Device, ..build_purchase("effect", 10) },
        build_booking("gated", 10),
        build_booking("refused", 5000),
        Action { executor: Executor::Cloud, ..build_booking("webhook", 10) },
    ];
    actions.iter().for_each(|action| _ = world.submit_and_sync(WATCH, add_payload(action.clone())));
    world.get_store(WATCH).report_outcome("escrow", Report { charged: Some(90), ..Outcome::Succeeded.into() }).unwrap();
    world.restart_device(WATCH);
    (0..2).for_each(|_| world.sync_all());
    for Action { request_id, .. } in &actions {
        let [own, other] = [WATCH, PHONE].map(|index| audit(&world, index, request_id));
        assert!(own.has_detail && own.decided_at_ms.is_some() && own.approved_by.is_none(), "{own:?}");
        assert_eq!(
            (own.payload.as_ref().unwrap().as_str(), other.payload.is_some()),
            (PAYLOAD, request_id == "webhook")
        );
        assert_eq!(own, ActionAudit { payload: own.payload.clone(), ..other });
    }
    assert_eq!(audit(&world, PHONE, "escrow").unapproved_amount, 40);
}

#[test]
fn detail_ends_with_the_record_and_is_bounded() {
    let mut world = World::create_with_shares([0; 3]);
    let keys = (0..1000).map(|index| format!("{}/memory/{index:018}", index % 10));
    let reads = keys.map(|key| world.get_store(LAPTOP).get(&key).unwrap().token);
    world.submit_and_sync(LAPTOP, Action { reads: reads.collect(), ..add_payload(build_booking("trip", 1)) });
    let recent = audit(&world, LAPTOP, "trip");
    // Each key has 27 bytes and shares no prefix with its predecessor, and the limit is 1 KiB.
    assert!((25..=1024 / 27).contains(&recent.reads.len()) && recent.reads.len() + recent.omitted_read_count == 1000);
    summarize_records(&mut world);
    world.sync(LAPTOP);
    let old = audit(&world, LAPTOP, "trip");
    assert_eq!((old.has_detail, old.reads.len(), old.payload, old.state), (false, 0, None, ActionState::Committed));
    world.restart_device(LAPTOP);
    assert_eq!(world.get_store(LAPTOP).read(|store| store.count_documents("payload/")).unwrap(), 0);
}

#[test]
fn reads_that_share_a_prefix_are_audited_unchanged_and_bounded() {
    let mut world = World::create_with_shares([0; 3]);
    let keys = Vec::from_iter((0..1000).map(|index| format!("memory/{index:020}")));
    let reads = keys.iter().map(|key| world.get_store(LAPTOP).get(key).unwrap().token);
    world.submit_and_sync(LAPTOP, Action { reads: reads.collect(), ..build_booking("trip", 1) });
    let ActionAudit { reads, omitted_read_count, .. } = audit(&world, LAPTOP, "trip");
    // A read takes at least 6 bytes, and the limit is 1 KiB.
    assert!((100..=1024 / 6).contains(&reads.len()), "{} reads", reads.len());
    assert!(reads.iter().map(|read| &read.key).eq(&keys[..1000 - omitted_read_count]));
}

#[test]
fn refusal_and_contested_commit_name_their_authors_whoever_writes_later() {
    let mut world = World::create_with_shares([0; 3]);
    let plan = |world: &World, request_id| Action {
        reads: vec![world.get_store(LAPTOP).list("rule/").unwrap().token],
        ..build_booking(request_id, 1)
    };
    let (committed, refused) = (plan(&world, "committed"), plan(&world, "refused"));
    set_device_clocks(&world);
    let time_ms = world.now_ms;
    ["rule/1", "rule/2", "other"].into_iter().for_each(|key| _ = world.get_store(WATCH).put(key, "no").unwrap());
    world.advance_time(1000);
    world.send_request(Request::SubmitAction(Action { request_id: "service".into(), ..committed.clone() })).unwrap();
    assert_committed(&world.submit_and_sync(LAPTOP, committed));
    world.sync(WATCH);
    assert_refused(&world.submit_and_sync(LAPTOP, refused), Reason::StaleRead);
    world.put_from_cloud("rule/1", "yes");
    (0..2).for_each(|_| world.sync_all());
    for request_id in ["committed", "service", "refused"] {
        let status = world.get_status(PHONE, request_id);
        assert_eq!(list_changes(&status), ["rule/1", "rule/2"].map(|key| (key, get_device_id(WATCH), Some("kim"))));
        assert_eq!((status.changes[0].time_ms, status.contested), (time_ms, request_id != "refused"));
    }
}

#[test]
fn erasure_removes_only_its_keys_from_a_record() {
    let mut world = World::create_with_shares([0; 3]);
    let reads = ["a", "b"].map(|key| world.get_store(LAPTOP).get(key).unwrap().token).to_vec();
    ["a", "b"].into_iter().for_each(|key| world.put_from_cloud(key, "new"));
    world.submit_and_sync(LAPTOP, Action { reads, executor: Executor::Cloud, ..add_payload(build_booking("trip", 1)) });
    let id = ActionId::new("trip", get_device_id(LAPTOP));
    let original = contract::get_record(&mut world.log, &id).unwrap().unwrap();
    let mut record = original.clone();
    record.details.erase(|key| key == "c", false);
    assert_eq!(record, original);
    record.details.erase(|key| key == "a", true);
    let contract::Decision::Refused(cause) = &mut record.decision else { panic!("{record:?}") };
    cause.erase_keys(|key| key == "a");
    world.get_store(LAPTOP).write(|store| Ok(contract::write_record(store, &id, &record)?)).unwrap();
    world.sync_all();
    let erased = audit(&world, PHONE, "trip");
    assert_eq!((list_reads(&erased), erased.omitted_read_count), (vec![("b", vec![], true)], 1));
    assert_eq!((list_changes(&erased.status), &erased.payload), (vec![("b", DeviceId::CLOUD, Some("cloud"))], &None));
}

#[test]
fn listing_is_newest_first_in_pages_and_filters() {
    let mut world = World::create_with_shares([300, 0, 0]);
    set_device_clocks(&world);
    let gifts = homestate_core::scope::ScopeRecord::new(2, "gifts", &[]).unwrap();
    world
        .send_as_operator(homestate_core::request::Request::Scope(homestate_core::scope::Request::Create(gifts)))
        .unwrap();
    let start_ms = world.now_ms;
    for (index, action) in [
        (LAPTOP, build_purchase("m", 1)),
        (WATCH, build_booking("z", 1)),
        (PHONE, build_booking("a", 5000)),
        (LAPTOP, Action::new("t", "timer")),
    ] {
        world.submit_and_sync(index, action);
        world.advance_time(1000);
    }
    world.submit(LAPTOP, build_booking("h", 1));
    let store = world.get_store(LAPTOP);
    let list_ids = |query: ActionQuery| {
        let (mut ids, mut query) = (String::new(), ActionQuery { limit: Some(2), ..query });
        loop {
            let page = store.query_actions(&query).unwrap();
            ids.extend(page.actions.into_iter().map(|status| status.request_id));
            let Some(next_page) = page.next_page else { return ids };
            query.page = Some(next_page);
        }
    };
    let all = ActionQuery::default;
    for (query, expected) in [
        (all(), "htazm"),
        (ActionQuery { state: Some(ActionState::Committed), ..all() }, "tzm"),
        (ActionQuery { reason: Some(Reason::OverBudget), ..all() }, "a"),
        (ActionQuery { kind: Some("book".into()), member: Some("gisela".into()), ..all() }, "ha"),
        (ActionQuery { device: Some(get_device_id(WATCH)), ..all() }, "z"),
        (ActionQuery { budget: Some(BUDGET.into()), ..all() }, "hazm"),
        (ActionQuery { since_ms: Some(start_ms + 1000), until_ms: Some(start_ms + 3000), ..all() }, "az"),
        (ActionQuery { scope: Some("gifts".into()), ..all() }, ""),
        (ActionQuery { contested: Some(true), ..all() }, ""),
    ] {
        assert_eq!(list_ids(query.clone()), expected, "{query:?}");
    }
    let page = store.list_actions_page(Some(&ActionId::new("a", get_device_id(PHONE))), 1).unwrap();
    assert_eq!(page, store.list_actions().unwrap()[3..4]);
    assert!(store.query_actions(&ActionQuery { page: Some("z".into()), ..all() }).is_err());
}

#[test]
fn audit_names_the_versions_of_a_prefix_read_after_their_replacement() {
    for path in ["gated", "local", "held", "group", "service"] {
        let mut world = World::create();
        let store = world.get_store(LAPTOP);
        let expected = Vec::from_iter(["rule/1", "rule/2", "rule/3"].map(|key| store.put(key, "first").unwrap()));
        world.sync_all();
        let build_action = |request_id: &str, key: &str| Action {
            reads: vec![world.get_store(LAPTOP).list("rule/").unwrap().token],
            writes: crate::sequences::build_writes(key, "second"),
            fresh_from: Vec::from_iter((path == "held").then_some(get_device_id(PHONE))),
            ..Action::new(request_id, if path == "local" { "timer" } else { "book" })
        };
        let action = build_action("order", "rule/1");
        match path {
            "group" => {
                let actions = vec![build_action("first", "rule/2"), action];
                let group = homestate::action::ActionGroup { group_id: "trip".into(), actions };
                world.get_store(LAPTOP).submit_group(group).unwrap();
            }
            "service" => drop(world.send_request(Request::SubmitAction(action)).unwrap()),
            _ => drop(world.submit(LAPTOP, action)),
        }
        (0..2).for_each(|_| world.sync_all());
        assert_committed(&world.get_status(PHONE, "order"));
        world.get_store(LAPTOP).put("rule/2", "third").unwrap();
        world.get_store(LAPTOP).delete("rule/3").unwrap();
        world.sync_all();
        for index in [LAPTOP, PHONE] {
            assert_eq!(audit(&world, index, "order").reads[0].versions, expected, "{path}");
        }
    }
}

#[test]
fn versions_of_prefix_reads_are_bounded_and_displace_no_read() {
    let mut world = World::create();
    let keys = Vec::from_iter((0..150).map(|index| format!("rule/{index:03}")));
    for (index, key) in keys.iter().enumerate() {
        world.get_store(index % 2).put(key, "text").unwrap();
    }
    (0..2).for_each(|_| world.sync_all());
    let store = world.get_store(LAPTOP);
    let reads = vec![store.list("rule/").unwrap().token, store.get("wish").unwrap().token];
    world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("order", "book") });
    keys.iter().for_each(|key| _ = world.get_store(LAPTOP).put(key, "other").unwrap());
    let audit = audit(&world, LAPTOP, "order");
    let version_count: usize = audit.reads.iter().map(|read| read.versions.len()).sum();
    assert_eq!((audit.reads.len(), version_count), (2, 100));
}
