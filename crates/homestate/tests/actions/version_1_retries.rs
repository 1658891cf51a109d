//! Requests about what release 0.1.0 stored.

use homestate::action::{
    Action, ActionState, ActionWrite, BudgetDefinition, Executor, Outcome, PeriodLength, Reason, Report,
};
use homestate_core::{
    DeviceId,
    contract::{self, ActionId},
    escrow::{BUDGET_PREFIX, Period},
    item::{CausalContext, PreparedWrite},
    request::Response,
    view::{ItemView, Transaction},
};

use crate::world::*;

/// The write as release 0.1.0 parsed it, which took an array for the bytes, its retry, and a write with other content.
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

#[test]
fn longer_period_counts_the_gated_spends_of_earlier_days() {
    let mut world = World::create();
    let define = |period| BudgetDefinition { limit: 1000, currency: "EUR".into(), period, escrow: 0 };
    let set_period = |world: &mut World, period| {
        world.send_request(contract::Request::SetBudget { name: BUDGET.into(), definition: define(period) }).unwrap();
        world.get_budget().spent
    };
    set_period(&mut world, PeriodLength::Day);
    for request_id in ["monday", "tuesday"] {
        assert_committed(&world.submit_and_sync(LAPTOP, build_booking(request_id, 300)));
        world.advance_time(DAY_MS);
    }
    world.sync(LAPTOP);
    // Wednesday's ledger in the layout of 0.1.0, which has nothing of earlier periods.
    let period = Period::find_containing(world.now_ms, PeriodLength::Day, "Europe/Berlin").unwrap();
    let terms = (BUDGET, define(PeriodLength::Day), "Europe/Berlin", world.now_ms, [0u8; 2]);
    let value = postcard::to_stdvec(&(1u8, terms, period, [0u8; 4], world.now_ms)).unwrap();
    let key = format!("{BUDGET_PREFIX}{BUDGET}");
    let basis = CausalContext { supersedes: world.log.get_item(&key).unwrap().get_version_ids(), read_position: 0 };
    let write = PreparedWrite { key, value: Some(value.into()), basis };
    world.get_store(LAPTOP).write(|transaction| Ok(Transaction::write(transaction, write)?)).unwrap();
    world.sync(LAPTOP);
    let periods = [PeriodLength::Day, PeriodLength::Week, PeriodLength::Month, PeriodLength::Week];
    assert_eq!(periods.map(|period| set_period(&mut world, period)), [0, 600, 600, 600]);
}
