//! Late and repeated copies of an owner's changes to the policy and the budgets.

use homestate::action::{BudgetChange, BudgetDefinition, PeriodLength};
use homestate_authority::Authority;
use homestate_core::{
    EpochId, contract,
    request::{ChangeId, Request, Response},
};

use crate::world::*;

fn build_limit_request(limit: u64) -> contract::Request {
    let definition = BudgetDefinition { limit, currency: "EUR".into(), period: PeriodLength::Week, escrow: 0 };
    contract::Request::ChangeBudget { name: BUDGET.into(), change: BudgetChange { escrow: None, ..definition.into() } }
}

/// Returns `request` as its sender builds it after asking for the last change.
fn prepare_change(world: &mut World, id: u64, request: contract::Request) -> Request {
    let query = Request::Change(ChangeId { id, previous_id: None }, request.clone().into());
    let Ok(Response::Outdated { last_id, may_have_applied: false }) = world.send_as_operator(query) else {
        panic!("the query was not answered with the last change")
    };
    Request::Change(ChangeId { id, previous_id: Some(last_id) }, request.into())
}

#[test]
fn copy_of_a_change_is_void_after_a_later_change_and_a_failover() {
    let (name, device) = (BUDGET.to_owned(), get_device_id(WATCH));
    let requests = [
        contract::Request::SetPolicy(Default::default()),
        build_limit_request(500_000),
        contract::Request::SplitBudget { name: name.clone(), targets: Vec::new() },
        contract::Request::RevokeShare { name: name.clone(), device },
        contract::Request::WriteOffShare { name, device, is_forced: false },
    ];
    for (request, was_applied) in requests.iter().flat_map(|request| [(request, false), (request, true)]) {
        let mut world = World::create_with_shares([0, 0, 100]);
        let (change, initial_head) = (prepare_change(&mut world, 7, request.clone()), world.get_head());
        if was_applied {
            world.send_as_operator(change.clone()).unwrap();
            assert!(world.get_head() > initial_head);
        }
        world.send_request(build_limit_request(5_000)).unwrap();
        world.authority = Authority::new(EpochId(1000));
        let (head, response) = (world.get_head(), world.send_as_operator(change).unwrap());
        match was_applied {
            true => assert_eq!(response, Response::Done),
            false => assert!(matches!(response, Response::Outdated { may_have_applied: false, .. }), "{response:?}"),
        }
        assert_eq!((world.get_head(), world.get_budget().limit), (head, 5_000));
    }
}

#[test]
fn copy_of_a_forgotten_change_is_void_and_its_outcome_unknown() {
    let mut world = World::create();
    let change = prepare_change(&mut world, 7, build_limit_request(500_000));
    world.send_as_operator(change.clone()).unwrap();
    (1..=64).for_each(|limit| drop(world.send_request(build_limit_request(limit)).unwrap()));
    assert!(matches!(world.send_as_operator(change), Ok(Response::Outdated { may_have_applied: true, .. })));
    assert_eq!(world.get_budget().limit, 64);
}

#[test]
fn authority_refuses_a_caller_without_approver_rights_under_its_own_approval_rule() {
    use homestate_core::{Error, erasure, membership};
    let build_change =
        |id, previous_id, request: contract::Request| Request::Change(ChangeId { id, previous_id }, request.into());
    let build_refund = |refund_id: &str| {
        Request::Contract(contract::Request::Refund {
            request_id: "order".into(),
            refund_id: refund_id.into(),
            amount: 1,
        })
    };
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(LAPTOP, build_booking("order", 10));
    let policy = serde_json::from_str(r#"{"kinds": {"book": {"approval": {}}}}"#).unwrap();
    let applied = [build_refund("first"), prepare_change(&mut world, 1, contract::Request::SetPolicy(policy))];
    for request in applied.iter().chain(&applied) {
        world.send_as_operator(request.clone().drop_approver_rights()).unwrap();
    }
    let head = world.get_head();
    for request in [
        build_change(2, Some(1), contract::Request::SetPolicy(Default::default())),
        build_change(3, Some(1), build_limit_request(2000)),
        build_refund("second"),
        Request::Membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) }),
        Request::Erasure(erasure::Request::RemoveMember { id: 4, member: "kim".into() }),
    ] {
        let result = world.send_as_operator(request.drop_approver_rights());
        assert!(
            matches!(&result, Err(Error::PermissionDenied(cause)) if cause.contains("approval rule")),
            "{result:?}"
        );
    }
    assert_eq!(world.get_head(), head);
}

#[test]
fn caller_without_approver_rights_changes_no_budget_while_an_approval_rule_may_be_missing() {
    let mut world = World::create_with_shares([0; 3]);
    let (backup, limit) = (world.log.clone(), world.get_budget().limit);
    world.set_policy(r#"{"kinds": {"book": {"approval": {}}}}"#);
    world.sync_all();
    world.restore_snapshot(backup);
    let change = prepare_change(&mut world, 1, build_limit_request(limit + 1));
    let error = world.send_as_operator(change.drop_approver_rights()).unwrap_err().to_string();
    assert!(error.contains("budgets are held after a cloud restore"), "{error}");
    assert_eq!(world.get_budget().limit, limit);
}
