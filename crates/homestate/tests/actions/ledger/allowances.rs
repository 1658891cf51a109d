//! Budgets with a parent and a member.

use homestate::action::{Action, ActionGroup, BudgetDefinition, BudgetStatus, PeriodLength, Reason, Spend};
use homestate_core::{self as core, contract::Request, escrow};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::world::*;

const POCKET: &str = "pocket";

fn set_allowance(
    world: &mut World,
    name: &str,
    parent: &str,
    member: &str,
    [limit, escrow]: [u64; 2],
) -> core::Result<()> {
    let definition = BudgetDefinition { limit, currency: "EUR".into(), period: PeriodLength::Day, escrow };
    let (parent, member) = (Some(parent.into()), Some(member.into()));
    world
        .send_request(Request::ChangeAllowance { name: name.into(), change: definition.into(), parent, member })
        .map(drop)
}

/// The weekly budget of 1,000 lends 600. Of those, the daily allowance of 400 of the watch's member lends 200.
fn create_world() -> World {
    let mut world = World::create();
    world.set_budget(1000, 600);
    world.set_policy(
        r#"{"kinds": {"buy": {"consistency": "escrow", "budget": "weekly"}, "book": {"budget": "weekly"}}}"#,
    );
    set_allowance(&mut world, POCKET, BUDGET, "kim", [400, 200]).unwrap();
    (0..2).for_each(|_| world.sync_all());
    world
}

fn spend_from(budget: &str, mut action: Action) -> Action {
    action.spend = action.spend.map(|spend| Spend { budget: budget.into(), ..spend });
    action
}

fn get_budget(world: &mut World, name: &str) -> BudgetStatus {
    world.run_rounds();
    escrow::get_budget_status(&mut world.log, name, None).unwrap()
}

#[test]
fn spends_shares_and_refunds_count_against_the_parent_in_its_own_period() {
    let mut world = create_world();
    assert_eq!(world.get_store(WATCH).get_budget(POCKET).unwrap().local_share, 200, "the parent's holders make room");
    assert!((590..=600).contains(&world.get_budget().escrowed));
    assert_committed(&world.submit(WATCH, spend_from(POCKET, build_purchase("offline", 150))));
    assert_eq!(world.get_store(WATCH).get_budget(BUDGET).unwrap().spent, 150);
    assert_committed(&world.submit_and_sync(WATCH, spend_from(POCKET, build_booking("gated", 100))));
    assert_refused(&world.submit_and_sync(WATCH, spend_from(POCKET, build_booking("excess", 151))), Reason::OverBudget);
    world.send_request(Request::Refund { request_id: "gated".into(), refund_id: "part".into(), amount: 30 }).unwrap();
    assert_eq!([BUDGET, POCKET].map(|name| get_budget(&mut world, name).spent), [220, 220]);
    world.advance_time(DAY_MS);
    assert_committed(&world.submit_and_sync(WATCH, spend_from(POCKET, build_booking("tomorrow", 200))));
    assert_eq!([BUDGET, POCKET].map(|name| get_budget(&mut world, name).spent), [420, 200]);
}

#[test]
fn late_split_of_an_allowance_stays_within_its_parent() {
    let mut world = World::create_with_shares([0, 0, 300]);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("trip", 600)));
    set_allowance(&mut world, POCKET, BUDGET, "gisela", [500, 400]).unwrap();
    world.connect(LAPTOP);
    let targets = vec![(get_device_id(LAPTOP), 200), (get_device_id(PHONE), 200)];
    world.send_request(Request::SplitBudget { name: POCKET.into(), targets }).unwrap();
    world.deliver_messages();
    let get_pocket_share = |world: &World| world.get_store(LAPTOP).get_budget(POCKET).unwrap().local_share;
    assert_eq!((get_pocket_share(&world), world.get_budget().escrowed), (100, 400));
    world.sync(WATCH);
    assert_eq!((get_pocket_share(&world), world.get_budget().escrowed), (200, 200));
    world.sync(PHONE);
    assert_eq!((world.get_budget().escrowed, world.get_budget().available), (400, 0));
}

#[test]
fn gate_recalls_shares_of_the_whole_tree_and_stops_at_the_parents_limit() {
    let mut world = create_world();
    [PHONE, WATCH].into_iter().for_each(|index| world.connect(index));
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("large", 900)));
    world.connect(LAPTOP);
    assert_refused(&world.submit(WATCH, spend_from(POCKET, build_booking("excess", 101))), Reason::OverBudget);
    assert_committed(&world.submit(WATCH, spend_from(POCKET, build_booking("rest", 100))));
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (1000, 0));
}

#[test]
fn only_the_members_devices_spend_or_hold_an_allowance() {
    let mut world = create_world();
    assert_eq!(world.get_store(LAPTOP).get_budget(POCKET).unwrap().local_share, 0);
    assert_refused(&world.submit(LAPTOP, spend_from(POCKET, build_purchase("offline", 1))), Reason::Policy);
    world.connect(LAPTOP);
    assert_refused(&world.submit(LAPTOP, spend_from(POCKET, build_booking("online", 1))), Reason::Policy);
    let targets = vec![(get_device_id(LAPTOP), 1)];
    assert!(world.send_request(Request::SplitBudget { name: POCKET.into(), targets }).is_err());
    set_allowance(&mut world, "sweets", POCKET, "", [50, 0]).unwrap();
    assert_refused(&world.submit(LAPTOP, spend_from("sweets", build_booking("inherited", 1))), Reason::Policy);
    world.sync(WATCH);
    assert_committed(&world.submit_and_sync(WATCH, spend_from("sweets", build_booking("own", 10))));
    assert_eq!([BUDGET, POCKET].map(|name| get_budget(&mut world, name).spent), [10, 10]);

    set_allowance(&mut world, "sweets", "", "", [50, 0]).unwrap();
    assert_refused(&world.submit(LAPTOP, spend_from("sweets", build_booking("detached", 1))), Reason::Policy);
}

#[test]
fn parent_must_exist_in_the_same_currency_and_form_no_cycle() {
    let mut world = create_world();
    let definition = BudgetDefinition { limit: 1, currency: "USD".into(), period: PeriodLength::Day, escrow: 0 };
    world.send_request(Request::SetBudget { name: "dollars".into(), definition }).unwrap();
    let head = world.get_head();
    for (name, parent) in [("new", "absent"), ("new", "dollars"), (POCKET, POCKET), (BUDGET, POCKET)] {
        assert!(set_allowance(&mut world, name, parent, "", [1, 0]).is_err(), "{name} {parent}");
    }
    assert_eq!(world.get_head(), head);
}

#[test]
fn group_sums_its_spends_from_a_parent_and_its_child() {
    for (amount, is_refused) in [(700, false), (701, true)] {
        let mut world = create_world();
        set_allowance(&mut world, POCKET, BUDGET, "", [400, 200]).unwrap();
        (0..3).for_each(|index| world.connect(index));
        let actions = vec![build_booking("first", amount), spend_from(POCKET, build_booking("second", 300))];
        world.get_store(WATCH).submit_group(ActionGroup { group_id: "both".into(), actions }).unwrap();
        world.deliver_messages();
        assert_eq!(world.get_status(WATCH, "second").reason, is_refused.then_some(Reason::OverBudget));
        assert_eq!(world.get_budget().spent, if is_refused { 0 } else { 1000 });
    }
}

#[test]
fn no_level_exceeds_its_limit_or_cap_through_failovers_and_restores() {
    for seed in 0..20 {
        let (mut world, mut random) = (create_world(), SmallRng::seed_from_u64(seed));
        set_allowance(&mut world, "lunch", BUDGET, "", [700, 500]).unwrap();
        (0..2).for_each(|_| world.sync_all());
        let (mut backup, mut actions) = (world.log.clone(), Vec::new());
        for step in 0..80 {
            let index = random.random_range(0..3);
            match random.random_range(0..20) {
                0 => world.change_leader(),
                1 => backup = world.log.clone(),
                2 => world.restore_snapshot(backup.clone()),
                3..6 => world.connect(index),
                6..9 => world.sync(index),
                _ => {
                    let (budget, amount) =
                        ([BUDGET, POCKET, "lunch"][random.random_range(0..3)], random.random_range(1..90));
                    let build_action = if random.random() { build_purchase } else { build_booking };
                    world.submit(index, spend_from(budget, build_action(&step.to_string(), amount)));
                    actions.push((index, step.to_string()));
                }
            }
            if step % 8 == 0 {
                assert!(world.get_budget().escrowed <= 600, "seed {seed}");
            }
        }
        (0..3).for_each(|_| world.sync_all());
        let statuses = Vec::from_iter(actions.iter().map(|(index, request_id)| world.get_status(*index, request_id)));
        for (name, limit) in [(BUDGET, 1000), (POCKET, 400), ("lunch", 700)] {
            let counted = statuses
                .iter()
                .filter(|status| name == BUDGET || status.spend.as_ref().is_some_and(|spend| spend.budget == name));
            let (charged, budget) =
                (counted.filter_map(|status| status.charged).sum::<u64>(), get_budget(&mut world, name));
            assert!(budget.spent == charged && charged + budget.escrowed <= limit, "seed {seed}: {charged} {budget:?}");
        }
        let head = world.get_head();
        world.sync_all();
        assert_eq!(world.get_head(), head, "seed {seed}: an idle sync writes nothing");
    }
}

#[test]
fn member_with_an_allowance_neither_spends_nor_holds_another_budget_of_its_tree() {
    let mut world = create_world();
    set_allowance(&mut world, "lunch", BUDGET, "", [300, 100]).unwrap();
    set_allowance(&mut world, "unrelated", "", "", [300, 0]).unwrap();
    world.set_policy(r#"{"kinds": {"buy": {"consistency": "escrow"}, "book": {}}}"#);
    (0..2).for_each(|_| world.sync_all());
    for budget in [BUDGET, "lunch"] {
        assert_eq!(world.get_store(WATCH).get_budget(budget).unwrap().local_share, 0);
        let offline = spend_from(budget, build_purchase(&format!("offline-{budget}"), 1));
        assert_refused(&world.submit(WATCH, offline), Reason::Policy);
        world.connect(WATCH);
        let status = world.submit(WATCH, spend_from(budget, build_booking(budget, 1)));
        assert_refused(&status, Reason::Policy);
        assert!(status.detail.unwrap().contains("its allowance \"pocket\""));
        world.disconnect(WATCH);
        assert_committed(&world.submit_and_sync(LAPTOP, spend_from(budget, build_booking(budget, 1))));
    }
    assert_committed(&world.submit_and_sync(WATCH, spend_from("unrelated", build_booking("unrelated", 1))));
}

#[test]
fn member_of_an_allowance_must_have_a_device_or_an_open_invite() {
    let mut world = create_world();
    let error = set_allowance(&mut world, POCKET, BUDGET, "kym", [1, 0]).unwrap_err().to_string();
    assert!(error.contains(r#""kym""#) && error.contains(r#""kim""#), "{error}");
    assert_eq!(get_budget(&mut world, POCKET).limit, 400);
    let (member, role) = ("jonas".to_owned(), homestate::Role::Member);
    let invite = core::membership::Request::CreateInvite { secret_hash: [9; 32], member, role, lifetime_ms: 1000 };
    world.change_membership(invite);
    set_allowance(&mut world, "first", BUDGET, "jonas", [1, 0]).unwrap();
    world.advance_time(1000);
    assert!(set_allowance(&mut world, "second", BUDGET, "jonas", [1, 0]).is_err());
}
