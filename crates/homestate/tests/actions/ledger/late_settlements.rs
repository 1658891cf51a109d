//! Refunds, write-offs and transfers that are settled after the ledger has moved on.

use std::sync::Arc;

use homestate::{
    Exchange, Options, RandomSource, SeededRandom,
    action::{Action, ActionWrite, BudgetDefinition, PeriodLength, UnavailableGuard},
};
use homestate_core::{contract::Request, escrow::Period, wire::Message};

use crate::world::*;

#[test]
fn refund_of_an_escrow_spend_reaches_the_past_period_that_it_was_charged_to() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let set_period = |world: &mut World, period| {
        let definition = BudgetDefinition { limit: 1000, currency: "EUR".into(), period, escrow: 600 };
        world.send_request(Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
    };
    let refund = |world: &mut World, request_id: &str, amount| {
        world.send_request(Request::Refund { request_id: request_id.into(), refund_id: "all".into(), amount }).unwrap();
        world.get_budget().spent
    };
    world.submit_and_sync(WATCH, build_purchase("last week", 7));
    world.advance_time(7 * DAY_MS);
    set_period(&mut world, PeriodLength::Day);
    world.sync(WATCH);
    world.submit_and_sync(WATCH, build_purchase("monday", 100));
    world.submit_and_sync(WATCH, build_purchase("refunded early", 30));
    world.submit(WATCH, build_purchase("reported late", 50));
    world.advance_time(DAY_MS);
    world.sync(WATCH);
    assert_eq!(refund(&mut world, "refunded early", 30), 0);
    set_period(&mut world, PeriodLength::Week);
    assert_eq!(refund(&mut world, "last week", 7), 150);
    assert_eq!(refund(&mut world, "monday", 100), 50);
    assert_eq!(refund(&mut world, "reported late", 50), 0);
}

#[test]
fn write_off_ends_when_its_holder_returns_although_the_escrow_cap_has_no_room() {
    let mut world = World::create_with_shares([0, 0, 600]);
    assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false })
        .unwrap();
    world.set_budget(2000, 600);
    world.split_budget([0, 550, 0]);
    (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|other| world.sync(other)));
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (600, 550));
    world.sync(WATCH);
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed, world.get_share(WATCH)), (100, 550, 0));
}

#[test]
fn transfer_that_arrives_through_the_cloud_can_be_spent() {
    for is_split_automatic in [false, true] {
        let mut world = World::create_with_shares([200; 3]);
        if is_split_automatic {
            world.split_budget([]);
        }
        world.sync(PHONE);
        world.get_store(PHONE).transfer_share(BUDGET, get_device_id(WATCH), 150).unwrap();
        [PHONE, WATCH, PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!((world.get_share(WATCH), world.get_budget().escrowed), (350, 600));
        assert_committed(&world.submit(WATCH, build_purchase("lunch", 350)));
        [WATCH, PHONE, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_share(PHONE) > 50 && world.get_share(WATCH) <= 350);
    }
}

#[test]
fn release_for_a_spend_that_awaits_fresh_from_is_not_granted_again() {
    for is_cancelled in [false, true] {
        let mut world = World::create_with_shares([500, 100, 0]);
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", 700) };
        world.submit_and_sync(LAPTOP, action);
        world.sync(LAPTOP);
        if is_cancelled {
            world.get_store(LAPTOP).cancel_action("trip").unwrap();
            (0..2).for_each(|_| world.sync(LAPTOP));
            assert_eq!(world.get_share(LAPTOP), 500);
        } else {
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            assert_committed(&world.get_status(LAPTOP, "trip"));
        }
    }
}

#[test]
fn release_that_reaches_the_gate_a_round_before_its_held_spend_is_recalled_again() {
    for amount in [410, 700] {
        let mut world = World::create_with_shares([500, 100, 0]);
        world.connect(LAPTOP);
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", amount) };
        world.get_store(LAPTOP).submit_action(action).unwrap();
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[LAPTOP] else { unreachable!() };
        let (session, messages) = (link.session, link.exchange.run_step(store, Vec::new(), usize::MAX).messages);
        for message in messages {
            world.authority.receive(session, message);
            world.run_rounds();
        }
        world.deliver_messages();
        world.disconnect(LAPTOP);
        assert_eq!(world.get_budget().available, amount);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.get_status(LAPTOP, "trip"));
    }
}

#[test]
fn connected_device_gets_its_share_back_when_its_held_spend_is_cancelled() {
    let mut world = World::create_with_shares([500, 100, 0]);
    world.connect(LAPTOP);
    world.submit(LAPTOP, Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", 700) });
    assert_eq!(world.get_share(LAPTOP), 200);
    world.get_store(LAPTOP).cancel_action("trip").unwrap();
    world.deliver_messages();
    assert_eq!(world.get_share(LAPTOP), 500);
}

#[test]
fn spent_is_the_sum_of_the_charges_in_the_period_after_any_changes_of_the_period() {
    for seed in 0..30 {
        let (mut world, random) = (World::create_with_shares([0; 3]), SeededRandom::new(seed));
        let mut charges = Vec::new();
        world.split_budget([0, 0, 100]);
        for step in 0..25 {
            world.advance_time((random.generate_u64() % 4) as i64 * DAY_MS);
            let (request_id, amount) = (step.to_string(), 1 + random.generate_u64() % 30);
            let build_action = [build_booking, build_purchase][(random.generate_u64() % 2) as usize];
            world.sync(WATCH);
            assert_committed(&world.submit_and_sync(WATCH, build_action(&request_id, amount)));
            charges.push((world.now_ms, amount));
            let length =
                [PeriodLength::Day, PeriodLength::Week, PeriodLength::Month][(random.generate_u64() % 3) as usize];
            let definition = BudgetDefinition { limit: 1000, currency: "EUR".into(), period: length, escrow: 600 };
            world.send_request(Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
            let period = Period::find_containing(world.now_ms, length, "Europe/Berlin").unwrap();
            let counted = charges.iter().filter(|(time_ms, _)| *time_ms >= period.start_ms);
            assert_eq!(world.get_budget().spent, counted.map(|(_, amount)| amount).sum::<u64>(), "{seed} {step}");
        }
    }
}

#[test]
fn holder_that_knows_of_its_charged_write_off_spends_nothing_before_its_release() {
    let mut world = World::create_with_shares([0, 300, 300]);
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false })
        .unwrap();
    (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|other| world.sync(other)));
    world.split_budget([0, 500, 100]);
    world.sync(PHONE);
    // Without its guard the watch downloads the ledger, and releases nothing.
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    world.take_cloud_messages(WATCH);
    world.disconnect(WATCH);
    world.sync(PHONE);
    let options = Options { guard: Arc::new(UnavailableGuard), ..Options::default() };
    world.devices[WATCH].store = world.get_store(WATCH).copy_to_memory(&options).unwrap();
    world.sync_peers(WATCH, PHONE);
    world.restart_device(WATCH);
    world.submit(WATCH, build_purchase("milk", 10));
    world.split_budget([0, 0, 600]);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!((world.get_share(WATCH), world.get_budget().spent), (600, 10));
}

#[test]
fn holder_that_returns_after_write_offs_in_two_periods_frees_only_the_current_one() {
    let mut world = World::create_with_shares([0, 200, 300]);
    let write_off_share = |world: &mut World| {
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        (0..2).for_each(|_| [LAPTOP, PHONE].into_iter().for_each(|other| world.sync(other)));
    };
    write_off_share(&mut world);
    world.advance_time(7 * DAY_MS);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("trip", 400)));
    world.get_store(PHONE).transfer_share(BUDGET, get_device_id(WATCH), 100).unwrap();
    world.sync(PHONE);
    write_off_share(&mut world);
    assert_eq!(world.get_budget().spent, 500);
    (0..2).for_each(|_| world.sync_all());
    assert_eq!((world.get_budget().spent, world.get_share(WATCH)), (400, 300));
}

#[test]
fn shares_converge_if_their_targets_exceed_the_unspent_limit() {
    let mut world = World::create_with_shares([200; 3]);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("trip", 400)));
    assert_committed(&world.submit_and_sync(LAPTOP, build_purchase("milk", 150)));
    (0..3).for_each(|_| world.sync_all());
    let head = world.get_head();
    world.sync_all();
    assert_eq!(([LAPTOP, PHONE, WATCH].map(|index| world.get_share(index)), world.get_head()), ([150; 3], head));
}

#[test]
fn holder_that_spent_a_transfer_which_its_restore_lost_gets_a_share_again() {
    let mut world = World::create_with_shares([0, 200, 200]);
    let backup = world.take_backup(PHONE);
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 100).unwrap();
    world.sync_peers(WATCH, PHONE);
    assert_committed(&world.submit(PHONE, build_purchase("milk", 300)));
    world.reopen_device(PHONE, Some(&backup));
    (0..3).for_each(|_| world.sync(PHONE));
    assert_eq!((world.get_share(PHONE), world.get_budget().spent), (200, 300));
    // The transfer arrives after all, and its amount is reserved.
    (0..2).for_each(|_| world.sync_all());
    let shares: u64 = [PHONE, WATCH].map(|index| world.get_share(index)).iter().sum();
    assert_eq!((world.get_budget().escrowed, world.get_budget().spent), (shares, 300));
}

#[test]
fn write_off_omits_a_spent_transfer_that_a_restore_of_its_recipient_lost() {
    for (amount, restarts) in [(300, false), (240, true), (150, false)] {
        let mut world = World::create_with_shares([0, 200, 200]);
        let backup = world.take_backup(PHONE);
        world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 100).unwrap();
        world.sync_peers(WATCH, PHONE);
        assert_committed(&world.submit(WATCH, build_purchase("bread", 70)));
        assert_committed(&world.submit(PHONE, build_purchase("milk", amount)));
        if restarts {
            world.restart_device(PHONE);
            assert_committed(&world.submit(PHONE, Action::new("tea", "timer")));
        }
        world.reopen_device(PHONE, Some(&backup));
        world.sync(PHONE);
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_budget().spent, amount.min(200) + 200);
        (0..2).for_each(|_| world.sync_all());
        assert_eq!((world.get_budget().spent, world.get_budget().overdraft), (amount + 70, 0));
    }
}

#[test]
fn second_spend_that_awaits_fresh_from_recalls_its_submitters_share_too() {
    let mut world = World::create_with_shares([600, 0, 0]);
    for (request_id, amount) in [("flight", 500), ("hotel", 400)] {
        let action = Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking(request_id, amount) };
        world.submit_and_sync(LAPTOP, action);
    }
    world.sync(PHONE);
    ["flight", "hotel"].into_iter().for_each(|request_id| assert_committed(&world.get_status(PHONE, request_id)));
}

#[test]
fn recall_spares_a_transfer_that_the_authority_has_not_seen_unless_it_would_recall_that_too() {
    type Change = fn(&mut World);
    let changes: [(Change, u64); 3] = [
        (|world| world.split_budget([200, 200, 0]), 300),
        (|world| world.set_budget(1000, 400), 200),
        (
            |world| {
                world.send_request(Request::RevokeShare { name: BUDGET.into(), device: get_device_id(PHONE) }).unwrap();
            },
            0,
        ),
    ];
    for (change_budget, expected_share) in changes {
        let mut world = World::create_with_shares([300, 300, 0]);
        world.sync(LAPTOP);
        // The authority sees this transfer, so the recall includes it.
        world.get_store(LAPTOP).transfer_share(BUDGET, get_device_id(PHONE), 30).unwrap();
        world.sync(LAPTOP);
        change_budget(&mut world);
        world.sync(LAPTOP);
        let amount = world.get_share(LAPTOP).min(100);
        world.get_store(LAPTOP).transfer_share(BUDGET, get_device_id(PHONE), amount).unwrap();
        world.sync_peers(LAPTOP, PHONE);
        assert_eq!(world.get_share(PHONE), expected_share);
        world.sync(PHONE);
        assert_eq!(world.get_share(PHONE), expected_share);
    }
}

#[test]
fn delayed_settlement_of_a_lost_holder_does_not_undo_its_write_off() {
    for is_complete in [false, true] {
        let mut world = World::create_with_shares([0, 0, 400]);
        // A paused node has the first messages of a session, which the watch then repeats elsewhere.
        let delayed = Exchange::for_cloud().run_step(world.get_store(WATCH), Vec::new(), usize::MAX).messages;
        world.sync(WATCH);
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        [LAPTOP, PHONE].into_iter().filter(|_| is_complete).for_each(|index| world.sync(index));
        world.authority.open_session(u64::MAX, world.get_store(WATCH).get_principal().clone());
        delayed.into_iter().for_each(|message| world.authority.receive(u64::MAX, message));
        world.run_rounds();
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        let budget = world.get_budget();
        assert_eq!((budget.spent, budget.escrowed), (400, 0), "{is_complete}");

        assert_committed(&world.submit_and_sync(LAPTOP, build_booking("hotel", 500)));
        assert_committed(&world.submit_and_sync(WATCH, build_booking("trip", 300)));
        assert_eq!((world.get_budget().spent, world.get_share(WATCH)), (800, 200));
    }
}

#[test]
fn delayed_session_with_many_or_large_requests_does_not_undo_a_write_off() {
    for (action_count, value_bytes) in [(100, 1), (2, 300_000)] {
        let mut world = World::create_with_shares([0, 0, 400]);
        world.submit(WATCH, build_booking("trip", 300));
        let request_ids = Vec::from_iter((0..action_count).map(|index| format!("letter-{index}")));
        for request_id in &request_ids {
            let writes = vec![ActionWrite { key: request_id.clone(), value: Some(vec![0; value_bytes].into()) }];
            world.submit(WATCH, Action { writes, ..Action::new(request_id, "send") });
        }
        let delayed = Exchange::for_cloud().run_step(world.get_store(WATCH), Vec::new(), usize::MAX).messages;
        world
            .send_request(Request::WriteOffShare {
                name: BUDGET.into(),
                device: get_device_id(WATCH),
                is_forced: false,
            })
            .unwrap();
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.submit_and_sync(LAPTOP, build_booking("hotel", 500)));
        world.authority.open_session(u64::MAX, world.get_store(WATCH).get_principal().clone());
        delayed.into_iter().for_each(|message| world.authority.receive(u64::MAX, message));
        assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (900, 0), "{action_count}");

        world.authority.close_session(u64::MAX);
        world.authority.set_max_round_bytes(1000);
        world.sync(WATCH);
        request_ids.iter().for_each(|request_id| assert_committed(&world.get_status(WATCH, request_id)));
        assert_eq!((world.get_budget().spent, world.get_share(WATCH)), (800, 200));
    }
}

#[test]
fn session_that_exceeds_the_bound_of_postponed_requests_is_closed_and_undoes_no_write_off() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let delayed = Exchange::for_cloud().run_step(world.get_store(WATCH), Vec::new(), usize::MAX).messages;
    let settlement = delayed.iter().rfind(|message| matches!(message, Message::Request { .. })).unwrap().clone();
    world
        .send_request(Request::WriteOffShare { name: BUDGET.into(), device: get_device_id(WATCH), is_forced: false })
        .unwrap();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    world.authority.open_session(u64::MAX, world.get_store(WATCH).get_principal().clone());
    delayed.into_iter().chain(vec![settlement; 5000]).for_each(|message| world.authority.receive(u64::MAX, message));
    assert_eq!((world.get_budget().spent, world.get_budget().escrowed), (400, 0));
    let last_reply = std::iter::from_fn(|| world.authority.poll_reply(u64::MAX)).last();
    assert!(matches!(last_reply, Some(Message::Close(_))), "{last_reply:?}");
}
