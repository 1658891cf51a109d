//! Retries of what release 0.1.0 stored, which took a JSON array in a write for the value's bytes.

use homestate::{
    action::{Action, ActionState, ActionWrite, Executor, Outcome, Reason, Report},
    core::{
        DeviceId,
        contract::{self, ActionId},
        item::PreparedWrite,
        request::Response,
        view::Transaction,
    },
};

use crate::world::*;

/// The write as release 0.1.0 parsed it, its retry, and a write with other content.
fn build_writes() -> [Vec<ActionWrite>; 3] {
    [r#""hi""#, "[104, 105]", "[104, 106]"]
        .map(|value| serde_json::from_str(&format!(r#"[{{"key": "list", "value": {value}}}]"#)).unwrap())
}

#[test]
fn action_with_an_array_value_is_its_own_duplicate() {
    let [original, retry, other] = build_writes().map(|writes| Action { writes, ..Action::new("order", "book") });
    let mut world = World::create();
    assert_held(&world.submit(PHONE, original.clone()), Reason::NeedsGate);
    for expected in [ActionState::Held, ActionState::Committed] {
        assert_eq!(world.submit(PHONE, retry.clone()).state, expected);
        assert!(world.get_store(PHONE).submit_action(other.clone()).is_err());
        world.sync(PHONE);
    }
    let results = [original, retry, other].map(|action| world.send_request(contract::Request::SubmitAction(action)));
    assert!(results[0].is_ok() && results[0] == results[1] && results[2].is_err(), "{results:?}");
}

#[test]
fn report_with_an_array_value_is_applied_once() {
    let [original, retry, _] = build_writes().map(|writes| Report { writes, ..Outcome::Succeeded.into() });
    let mut world = World::create();
    world.submit_and_sync(PHONE, Action { executor: Executor::None, ..Action::new("order", "book") });
    let store = world.get_store(PHONE);
    store.report_outcome("order", original).unwrap();
    let versions = vec![store.put("list", "later").unwrap()];
    for report in [retry.clone(), Outcome::Succeeded.into(), retry] {
        store.report_outcome("order", report).unwrap();
        assert_eq!(store.get("list").unwrap().item.get_version_ids(), versions);
    }
}

#[test]
fn service_action_of_which_only_the_wait_is_stored_is_held() {
    let mut world = World::create();
    let action = (ActionId::new("trip", DeviceId::CLOUD), [7u8; 16], "book", world.now_ms + DAY_MS);
    let wait = (1i64, world.now_ms, (0u8, action), vec![get_device_id(WATCH)]);
    let value = postcard::to_stdvec(&(1u8, 1i64, vec![wait], Vec::<DeviceId>::new())).unwrap();
    let write = PreparedWrite { key: "\0barriers".into(), value: Some(value.into()), basis: Default::default() };
    world.get_store(LAPTOP).write(|transaction| Ok(Transaction::write(transaction, write)?)).unwrap();
    world.sync(LAPTOP);
    let get_status = |world: &mut World| {
        let response = world.send_request(contract::Request::GetStatus { request_id: "trip".into() }).unwrap();
        let Response::Contract(contract::Response::Status(status)) = response else { panic!("{response:?}") };
        status
    };
    assert_held(&get_status(&mut world), Reason::FreshFrom);
    world.advance_time(2 * DAY_MS);
    assert_refused(&get_status(&mut world), Reason::Expired);
}
