//! A restore and damage to the only store can together lose some records of a committed group.

use homestate::action::{ActionGroup, ActionState, ActionWrite, Reason};

use super::*;

const PAGE_SIZE: usize = 4096;
const REQUEST_IDS: [&str; 3] = ["flight", "hotel", "taxi"];

/// The values are large, so that the records of the actions are on different pages.
fn build_group() -> ActionGroup {
    let build_action = |request_id: &str| Action {
        executor: Executor::Device,
        writes: vec![ActionWrite { key: request_id.into(), value: Some("x".repeat(3000).into()) }],
        ..Action::new(request_id, "book")
    };
    ActionGroup { group_id: "trip".into(), actions: REQUEST_IDS.map(build_action).into() }
}

/// Returns `None` if the store has no page `page_index`.
fn restore_and_damage_page(round_trip_count: usize, page_index: usize) -> Option<ArchivedWorld> {
    let (mut world, mut has_page) = (ArchivedWorld::create(), false);
    world.get_store(PHONE).submit_group(build_group()).unwrap();
    world.open_link(PHONE);
    (0..round_trip_count).for_each(|_| _ = world.run_round_trip());
    world.restore();
    world.sync(LAPTOP);
    world.damage_device(PHONE, |bytes| {
        has_page = bytes.chunks_mut(PAGE_SIZE).nth(page_index).map(|page| page.fill(0)).is_some();
    });
    has_page.then_some(world)
}

/// A store that has lost its identity is served only once the archive has its activation.
fn complete_repair(world: &mut ArchivedWorld) {
    for _ in 0..3 {
        assert!(matches!(try_sync(world, PHONE), Ok(()) | Err(Error::Damaged(_))));
        world.advance_archive();
        world.sync(LAPTOP);
    }
    world.sync_all();
}

#[test]
fn group_that_loses_records_needs_an_override_and_repeats_or_reorders_no_effect() {
    let mut partial_count = 0;
    for round_trip_count in 1..7 {
        for page_index in 1.. {
            let Some(mut world) = restore_and_damage_page(round_trip_count, page_index) else { break };
            let context = format!("round_trip_count {round_trip_count}, page_index {page_index}");
            complete_repair(&mut world);
            let has_record = |request_id| {
                contract::get_record(&mut world.log, &ActionId::new(request_id, get_device_id(PHONE)))
                    .unwrap()
                    .is_some()
            };
            let has_records = REQUEST_IDS.map(has_record);
            if has_records.contains(&true) && has_records.contains(&false) {
                partial_count += 1;
                assert_eq!(world.list_awaited(), [PHONE], "{context}");
            }
            world.start_call(OVERRIDE);
            world.advance_archive();
            world.activate(PHONE);
            world.get_store(PHONE).submit_group(build_group()).unwrap();
            (0..REQUEST_IDS.len()).for_each(|_| world.activate(PHONE));
            let states = REQUEST_IDS.map(|request_id| world.get_status(PHONE, request_id).state);
            let effect_ids = Vec::from_iter(world.effects.iter().map(|effect| &*effect.request_id));
            assert_eq!(states, [ActionState::Committed; 3], "{context}");
            assert!(REQUEST_IDS.starts_with(&effect_ids), "{context}: {effect_ids:?}");
        }
    }
    assert!(partial_count > 0);
}

#[test]
fn action_whose_unsent_dependency_or_group_member_is_destroyed_ends_at_its_expiry() {
    for (is_group, destroyed_id, intact_id) in
        [(false, "flight", "hotel"), (true, "flight", "hotel"), (true, "hotel", "flight")]
    {
        let mut world = ArchivedWorld::create();
        world.disconnect(PHONE);
        let build_action = |request_id: &str| Action {
            expires_in_s: Some(60),
            writes: vec![ActionWrite { key: request_id.into(), value: Some(format!("{request_id} booked").into()) }],
            ..Action::new(request_id, "book")
        };
        if is_group {
            let actions = ["flight", "hotel"].map(build_action).into();
            world.get_store(PHONE).submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
        } else {
            world.submit(PHONE, build_action("flight"));
            world.submit(PHONE, Action { depends_on: vec!["flight".into()], ..build_action("hotel") });
        }
        damage_text(&mut world, PHONE, &format!("{destroyed_id} booked"));
        complete_repair(&mut world);
        let context = format!("is_group {is_group}, destroyed_id {destroyed_id}");
        assert!(world.get_store(PHONE).get_action_status(destroyed_id).is_err(), "{context}");
        assert_eq!(world.get_status(PHONE, intact_id).state, ActionState::Held, "{context}");
        world.advance_time(61_000);
        complete_repair(&mut world);
        let status = world.get_status(PHONE, intact_id);
        assert_eq!(
            (status.state, status.reason),
            (ActionState::Refused, Some(Reason::Expired)),
            "{context}: {status:?}"
        );
    }
}
