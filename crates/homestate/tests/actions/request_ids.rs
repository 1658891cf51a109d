//! A request id names one action for ever, whatever becomes of its scope.

use homestate::{DeviceId, action::Action};
use homestate_core::{
    self as core, contract, erasure,
    request::{Request, Response},
    scope::{self, ScopeRecord},
};

use crate::world::*;

const PRIVATE_AUDIENCE: &[&str] = &["gisela", "cloud"];

/// Creates the scope `gifts`, after deleting an earlier one.
fn create_scope(world: &mut World, members: &[&str]) {
    for record in scope::list_scopes(&mut world.log).unwrap() {
        let request = Request::Erasure(erasure::Request::DeleteScope(record.id));
        while world.send_as_operator(request.clone()).unwrap() != Response::Erasure(erasure::Response::Erased) {}
        world.sync_all();
    }
    let members = Vec::from_iter(members.iter().map(|member| (*member).to_owned()));
    let record = ScopeRecord::new(2 * world.get_head(), "gifts", &members).unwrap();
    world.authority.set_key_seed([7; 32]);
    world.send_as_operator(Request::Scope(scope::Request::Create(record))).unwrap();
    world.sync_all();
}

fn build_scoped_action(request_id: &str, kind: &str) -> Action {
    Action { scope: Some("gifts".into()), ..Action::new(request_id, kind) }
}

fn submit_as_service(world: &mut World, action: Action) -> core::Result<Response> {
    let action = scope::Scopes::encode_action(&mut world.log, action, DeviceId::CLOUD, |_| false)?;
    world.send_request(contract::Request::SubmitAction(action))
}

#[test]
fn request_id_stays_taken_after_the_deletion_of_its_scope() {
    for (members, is_summarized) in [(PRIVATE_AUDIENCE, false), (PRIVATE_AUDIENCE, true), (&["cloud"], true)] {
        let mut world = World::create();
        create_scope(&mut world, members);
        let actions = [build_scoped_action("local", "timer"), build_scoped_action("gated", "book")];
        let dependent = Action { depends_on: vec!["gated".into()], ..Action::new("pay", "book") };
        for action in actions.iter().chain([&dependent]) {
            assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
            submit_as_service(&mut world, action.clone()).unwrap();
        }
        if is_summarized {
            crate::summaries::summarize_records(&mut world);
        }
        create_scope(&mut world, members);
        for action in actions.into_iter().flat_map(|action| [Action { scope: None, ..action.clone() }, action]) {
            let device_error = world.get_store(LAPTOP).submit_action(action.clone()).unwrap_err().to_string();
            for error in [device_error, submit_as_service(&mut world, action).unwrap_err().to_string()] {
                assert!(error.contains("of a deleted scope, which has committed"), "{error}");
            }
        }
        assert_committed(&world.get_store(LAPTOP).submit_action(dependent.clone()).unwrap());
        submit_as_service(&mut world, dependent).unwrap();
        assert_committed(&world.submit_and_sync(PHONE, build_scoped_action("gated", "book")));
    }
}

#[test]
fn restored_store_learns_its_request_ids_from_the_records_of_a_deleted_scope() {
    let mut world = World::create();
    create_scope(&mut world, PRIVATE_AUDIENCE);
    let (backup, action) = (world.take_backup(LAPTOP), build_scoped_action("order", "book"));
    world.submit_and_sync(LAPTOP, action.clone());
    world.reopen_device(LAPTOP, Some(&backup));
    create_scope(&mut world, PRIVATE_AUDIENCE);
    assert!(world.get_store(LAPTOP).submit_action(action).is_err());
}

#[test]
fn error_of_a_reused_request_id_advises_a_new_one_only_after_a_refusal() {
    let mut world = World::create();
    world.submit_and_sync(LAPTOP, Action::new("committed", "book"));
    world.submit_and_sync(LAPTOP, build_booking("refused", 1));
    world.submit(LAPTOP, Action::new("held", "book"));
    for (request_id, expected) in
        [("committed", "has committed"), ("refused", "was refused"), ("held", "may have taken effect")]
    {
        let error = world.get_store(LAPTOP).submit_action(Action::new(request_id, "ride")).unwrap_err().to_string();
        assert!(error.contains(expected) && error.contains("new request_id") == (request_id == "refused"), "{error}");
    }
}

#[test]
fn deletion_of_a_scope_indexes_the_request_ids_that_a_cloud_restore_has_lost() {
    let mut world = World::create();
    create_scope(&mut world, &["cloud"]);
    let (backup, action) = (world.log.clone(), build_scoped_action("order", "book"));
    submit_as_service(&mut world, action.clone()).unwrap();
    world.sync_all();
    world.restore_snapshot(backup);
    (0..3).for_each(|_| world.sync_all());
    create_scope(&mut world, &["cloud"]);
    assert!(submit_as_service(&mut world, action).unwrap_err().to_string().contains("of a deleted scope"));
}

#[test]
fn request_id_of_a_lost_commit_is_taken_in_every_scope() {
    let mut world = World::create();
    create_scope(&mut world, &["cloud"]);
    let (backup, action) = (world.take_backup(LAPTOP), build_scoped_action("order", "timer"));
    assert_committed(&world.submit(LAPTOP, action.clone()));
    world.reopen_device(LAPTOP, Some(&backup));
    let assert_taken = |world: &World, action: Action| {
        let error = world.get_store(LAPTOP).submit_action(action).unwrap_err().to_string();
        assert!(error.contains("request_id \"order\" already names a request"), "{error}");
    };
    assert_taken(&world, Action::new("order", "timer"));
    world.sync_all();
    create_scope(&mut world, &["cloud"]);
    assert_taken(&world, Action::new("order", "timer"));
    assert_taken(&world, action);
    assert_committed(&world.submit(LAPTOP, build_scoped_action("other", "timer")));
}

#[test]
fn store_that_is_restored_from_before_a_private_scope_keeps_its_request_ids() {
    for (kind, is_synced) in [("book", true), ("timer", true), ("timer", false)] {
        let mut world = World::create();
        let (backup, action) = (world.take_backup(LAPTOP), build_scoped_action("order", kind));
        create_scope(&mut world, PRIVATE_AUDIENCE);
        let dependent = Action { depends_on: vec!["order".into()], ..Action::new("pay", "book") };
        if is_synced {
            assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
            assert_committed(&world.submit_and_sync(LAPTOP, dependent.clone()));
        } else {
            assert_committed(&world.submit(LAPTOP, action.clone()));
        }
        world.reopen_device(LAPTOP, Some(&backup));
        create_scope(&mut world, PRIVATE_AUDIENCE);
        for action in [Action { scope: None, ..action.clone() }, action] {
            let error = world.get_store(LAPTOP).submit_action(action).unwrap_err().to_string();
            assert!(error.contains("request_id \"order\" already names a request"), "{kind}, {is_synced}: {error}");
        }
        if is_synced {
            assert_committed(&world.get_store(LAPTOP).submit_action(dependent).unwrap());
        }
        assert_committed(&world.submit_and_sync(LAPTOP, build_scoped_action("other", kind)));
        assert_committed(&world.submit_and_sync(PHONE, build_scoped_action("order", kind)));
    }
}

/// Removes the trailer from the note of each deleted scope, as if release 0.4.0 had written it.
fn downgrade_deletions(world: &mut World) {
    for scope in erasure::list_deleted_scopes(&mut world.log).unwrap() {
        let (key, mut scope) = (erasure::DeletedScope::build_key(scope.id), scope);
        scope.has_indexed_ids = false;
        let write_note = |transaction: &mut homestate::StoreTransaction<'_>| {
            Ok(core::system::write_value(transaction, &key, &scope)?)
        };
        world.get_store(LAPTOP).write(write_note).unwrap();
    }
    (0..2).for_each(|_| world.sync_all());
}

#[test]
fn action_that_may_repeat_one_of_a_private_scope_that_an_earlier_release_deleted_is_refused() {
    let mut world = World::create();
    create_scope(&mut world, PRIVATE_AUDIENCE);
    let order = build_scoped_action("order-1", "book");
    assert_committed(&world.submit_and_sync(LAPTOP, order.clone()));
    submit_as_service(&mut world, order).unwrap();
    create_scope(&mut world, PRIVATE_AUDIENCE);
    let earlier = build_scoped_action("order-2", "book");
    assert_committed(&world.submit_and_sync(LAPTOP, earlier.clone()));
    downgrade_deletions(&mut world);

    // No replica can tell this request id from that of the deleted scope.
    let similar = build_scoped_action("order-3", "book");
    let device_error = world.get_store(LAPTOP).submit_action(similar.clone()).unwrap_err().to_string();
    for error in [device_error, submit_as_service(&mut world, similar.clone()).unwrap_err().to_string()] {
        assert!(error.contains("give it an idempotency_key"), "{error}");
    }
    assert_committed(&world.submit_and_sync(PHONE, similar.clone()));
    for action in [
        earlier,
        Action { idempotency_key: Some("order-3".into()), ..similar },
        build_scoped_action("order-4", "timer"),
        build_scoped_action("order-with-a-longer-id", "book"),
        Action::new("order-5", "book"),
    ] {
        assert_committed(&world.submit_and_sync(LAPTOP, action));
    }
}

#[test]
fn action_of_a_deleted_scope_has_a_status_and_takes_a_report() {
    use homestate::action::{Executor, Outcome, Report};
    for (members, reporter) in [(PRIVATE_AUDIENCE, LAPTOP), (&["cloud"], LAPTOP), (&["cloud"], PHONE)] {
        let mut world = World::create_with_shares([0; 3]);
        create_scope(&mut world, members);
        world.effect_outcome = Some(Outcome::Unknown);
        let action = Action { scope: Some("gifts".into()), executor: Executor::Device, ..build_booking("scarf", 30) };
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        assert_committed(&world.submit_and_sync(WATCH, build_booking("scarf", 5)));
        create_scope(&mut world, members);
        let name = if reporter == LAPTOP { "scarf".into() } else { format!("{}:scarf", get_device_id(LAPTOP)) };
        let status = world.get_status(reporter, &name);
        let expected = ("scarf", get_device_id(LAPTOP), Some(Outcome::Unknown));
        assert_eq!((&*status.request_id, status.device, status.outcome), expected);

        let store = world.get_store(reporter);
        let report = Report { writes: crate::sequences::build_writes("gift", "lost"), ..Outcome::Failed.into() };
        assert!(store.report_outcome(&name, report).unwrap_err().to_string().contains("scope is deleted"));
        assert_eq!(store.report_outcome(&name, Outcome::Failed.into()).unwrap().outcome, Some(Outcome::Failed));
        world.sync_all();
        assert_eq!((world.get_budget().spent, world.get_status(WATCH, "scarf").outcome), (5, None));
    }
}

#[test]
fn refund_in_a_deleted_scope_applies_once_even_if_it_preceded_the_deletion() {
    for members in [PRIVATE_AUDIENCE, &["cloud"]] {
        let mut world = World::create_with_shares([0; 3]);
        create_scope(&mut world, members);
        submit_as_service(&mut world, Action { scope: Some("gifts".into()), ..build_booking("scarf", 30) }).unwrap();
        let refund = |world: &mut World, refund_id: &str, amount: u64| {
            let scopes = scope::Scopes::load(&mut world.log)?;
            let request_id = scopes.resolve_recorded_id(&mut world.log, "scarf", DeviceId::CLOUD)?;
            let refund_id = scopes.encode_refund_id(&request_id, refund_id)?;
            world.send_request(contract::Request::Refund { request_id, refund_id, amount })
        };
        refund(&mut world, "first", 10).unwrap();
        create_scope(&mut world, members);
        let is_private = members == PRIVATE_AUDIENCE;
        assert_eq!(refund(&mut world, "first", 10).is_err(), is_private);
        assert!(refund(&mut world, "first", 11).is_err());
        (0..2).for_each(|_| assert_eq!(refund(&mut world, "second", 5).is_err(), is_private));
        assert_eq!(world.get_budget().spent, if is_private { 20 } else { 15 });
    }
}

#[test]
fn refund_applies_once_if_only_one_of_two_callers_knows_of_the_scopes_deletion() {
    for (members, is_stale_first) in
        [PRIVATE_AUDIENCE, &["cloud"]].into_iter().flat_map(|members| [(members, false), (members, true)])
    {
        let mut world = World::create_with_shares([0; 3]);
        create_scope(&mut world, members);
        submit_as_service(&mut world, Action { scope: Some("gifts".into()), ..build_booking("scarf", 30) }).unwrap();
        let stale = scope::Scopes::load(&mut world.log).unwrap();
        let request_id = stale.resolve_recorded_id(&mut world.log, "scarf", DeviceId::CLOUD).unwrap();
        create_scope(&mut world, members);
        let current = scope::Scopes::load(&mut world.log).unwrap();
        let [first, second] = if is_stale_first { [stale, current] } else { [current, stale] };
        let mut refund = |scopes: &scope::Scopes, refund_id: &str| {
            let refund_id = scopes.encode_refund_id(&request_id, refund_id).unwrap();
            world.send_request(contract::Request::Refund { request_id: request_id.clone(), refund_id, amount: 10 })
        };
        refund(&first, "return").unwrap();
        assert_eq!(refund(&second, "return").is_err(), members == PRIVATE_AUDIENCE);
        (0..2).for_each(|_| drop(refund(&first, "further").unwrap()));
        assert_eq!(world.get_budget().spent, 10);
    }
}
