//! Erasures, deletions of scopes and removals that reach a store under repair.

use homestate::Store;
use homestate_core::{
    erasure,
    request::Response,
    scope::{self, ScopeId, ScopeRecord},
    wire::CloseReason,
};

use super::*;

fn create_world(members: &[&str]) -> (ArchivedWorld, ScopeId) {
    let members = Vec::from_iter(members.iter().map(|member| (*member).to_owned()));
    let (mut world, record) = (ArchivedWorld::create(), ScopeRecord::new(2, "gifts", &members).unwrap());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.authority.set_key_seed([7; 32]);
    world.send_as_operator(Request::Scope(scope::Request::Create(record.clone()))).unwrap();
    ["health/allergy", "rule/meal"].into_iter().for_each(|key| world.put_from_cloud(key, "received"));
    world.sync_all();
    world.get_store(LAPTOP).open_scope("gifts").unwrap().put("sent", "book").unwrap();
    world.sync_all();
    (world, record.id)
}

/// The laptop's repair waits for a write that only the phone has.
fn start_waiting_repair(world: &mut ArchivedWorld) {
    world.get_store(PHONE).put("photo", build_value("photo")).unwrap();
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(LAPTOP).put("rule/seat", "aisle").unwrap();
    damage_values(world, LAPTOP, &["photo"]);
    try_sync(world, LAPTOP).ok();
    assert!(world.get_store(LAPTOP).is_repairing());
}

fn run_erasure(world: &mut World, request: erasure::Request) {
    while world.send_as_operator(Request::Erasure(request.clone())).unwrap()
        != Response::Erasure(erasure::Response::Erased)
    {}
}

fn refuse_session(store: &Store, reason: CloseReason) {
    let mut exchange = Exchange::for_cloud();
    exchange.run_step(store, Vec::new(), usize::MAX);
    assert!(exchange.run_step(store, vec![Message::Close(reason)], usize::MAX).error.is_some());
}

#[test]
fn repair_keeps_the_unsent_writes_to_a_deleted_scope() {
    for members in [&["cloud"][..], &["gisela", "cloud"]] {
        for is_waiting in [false, true] {
            let (mut world, scope_id) = create_world(members);
            world.get_store(LAPTOP).open_scope("gifts").unwrap().put("before", "pen").unwrap();
            if is_waiting {
                start_waiting_repair(&mut world);
            }
            for value in ["hat", "scarf"] {
                world.get_store(LAPTOP).open_scope("gifts").unwrap().put("idea", value).unwrap();
            }
            if !is_waiting {
                world.damage_device(LAPTOP, |_| {});
            }
            // A waiting repair uploads the writes that precede the damaged one.
            let is_uploaded = world.log.list_items(&scope_id.build_prefix(), None, 9).unwrap().len() == 2;
            run_erasure(&mut world, erasure::Request::DeleteScope(scope_id));
            try_sync(&mut world, LAPTOP).ok();
            [PHONE, LAPTOP, LAPTOP].into_iter().for_each(|index| world.sync(index));
            let mut lines = Vec::new();
            world.get_store(LAPTOP).export_kept_writes("gifts", &mut lines).unwrap();
            let lines = String::from_utf8(lines).unwrap();
            let are_kept = ["book", "pen", "hat", "scarf"].map(|value| lines.contains(value));
            assert_eq!(are_kept, [false, !is_uploaded, false, true], "{members:?}, is_waiting {is_waiting}: {lines}");
        }
    }
}

#[test]
fn waiting_repair_shows_no_value_whose_erasure_it_has_downloaded() {
    let (mut world, scope_id) = create_world(&["gisela", "cloud"]);
    start_waiting_repair(&mut world);
    run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
    run_erasure(&mut world, erasure::Request::DeleteScope(scope_id));
    try_sync(&mut world, LAPTOP).ok();
    let laptop = world.get_store(LAPTOP);
    assert!(matches!(laptop.get("health/allergy"), Err(Error::Damaged(_))));
    assert!(matches!(laptop.list("health/"), Err(Error::Damaged(_))));
    assert!(matches!(laptop.open_scope("gifts").unwrap().get("sent"), Err(Error::Damaged(_))));
    assert_eq!(laptop.list("rule/").unwrap().items.len(), 2);
}

#[test]
fn removed_store_under_repair_only_exports() {
    let (mut world, _) = create_world(&[]);
    start_waiting_repair(&mut world);
    let laptop = world.get_store(LAPTOP);
    assert!(laptop.get("rule/meal").is_ok());
    refuse_session(laptop, CloseReason::DeviceRemoved);
    assert!(laptop.get("rule/meal").is_err() && laptop.list("rule/").is_err() && laptop.put("note", "a").is_err());
    let mut lines = Vec::new();
    // It fails after the last line, for the damaged write.
    laptop.export(&mut lines).unwrap_err();
    assert!(String::from_utf8(lines).unwrap().contains("aisle"));
}

#[test]
fn refused_store_under_repair_exports_no_erased_value() {
    for reason in [CloseReason::DeviceRemoved, CloseReason::HouseholdDeleted] {
        for is_damaged_again in [false, true] {
            let (mut world, scope_id) = create_world(&["gisela", "cloud"]);
            let tablet = world.enroll_device();
            world.sync_all();
            // The cloud gets both from the phone, and the laptop never sees their positions.
            world.get_store(LAPTOP).put("health/own", "handed over").unwrap();
            world.get_store(PHONE).put("health/relayed", "taken over").unwrap();
            world.sync_peers(LAPTOP, PHONE);
            world.sync(PHONE);
            world.get_store(tablet).put("photo", build_value("photo")).unwrap();
            world.sync_peers(LAPTOP, tablet);
            world.get_store(LAPTOP).put("health/unsent", "concurrent").unwrap();
            damage_values(&mut world, LAPTOP, &["photo"]);
            run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
            run_erasure(&mut world, erasure::Request::DeleteScope(scope_id));
            try_sync(&mut world, LAPTOP).ok();
            if is_damaged_again {
                world.damage_device(LAPTOP, |_| {});
            }
            let (laptop, mut lines) = (world.get_store(LAPTOP), Vec::new());
            assert!(laptop.is_repairing() && laptop.get("health/own").is_err() && laptop.get("health/unsent").is_ok());
            refuse_session(laptop, reason.clone());
            // Each fails after its last line, for the damaged write.
            laptop.export(&mut lines).unwrap_err();
            laptop.open_scope("gifts").unwrap().export(&mut lines).unwrap_err();
            let lines = Vec::from_iter(String::from_utf8(lines).unwrap().lines().map(str::to_owned));
            let read_key = |line: &String| serde_json::from_str::<serde_json::Value>(line).unwrap()["key"].clone();
            assert_eq!(Vec::from_iter(lines.iter().map(read_key)), ["health/unsent", "rule/meal"], "{reason:?}");
        }
    }
}

#[test]
fn waiting_repair_removes_an_erased_value_from_its_files() {
    let (mut world, _) = create_world(&[]);
    let (value, mut has_value) = (build_value("scan"), true);
    world.get_store(PHONE).put("health/scan", value.clone()).unwrap();
    world.get_store(PHONE).put("rule/beside", "kept").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    start_waiting_repair(&mut world);
    run_erasure(&mut world, erasure::Request::Erase { id: 1, prefix: "health/".into() });
    try_sync(&mut world, LAPTOP).ok();
    assert_eq!(world.get_store(LAPTOP).list("rule/").unwrap().items.len(), 3);
    let parts = [&value[100..132], &value[2000..2032]];
    let search = |bytes: &mut Vec<u8>| has_value = bytes.windows(32).any(|window| parts.contains(&window));
    world.get_store(LAPTOP).salvage_to_memory(&Default::default(), search).unwrap();
    assert!(!has_value);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert!(world.get_store(LAPTOP).get_losses().unwrap().is_empty());
    assert_eq!(world.get_store(LAPTOP).list("health/").unwrap().items, []);
}

#[test]
fn waiting_repair_shows_its_items_again_once_the_cloud_accepts_the_store() {
    for reason in [CloseReason::HouseholdDeleted, CloseReason::DeviceRemoved] {
        let (mut world, _) = create_world(&[]);
        start_waiting_repair(&mut world);
        refuse_session(world.get_store(LAPTOP), reason);
        assert!(world.get_store(LAPTOP).get("rule/meal").is_err());
        try_sync(&mut world, LAPTOP).ok();
        let laptop = world.get_store(LAPTOP);
        assert!(laptop.is_repairing() && laptop.get("rule/meal").is_ok() && laptop.put("note", "a").is_ok());
    }
}
