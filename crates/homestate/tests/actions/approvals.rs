//! Actions that wait for an approver.

use homestate::{
    DeviceId,
    action::{
        Action, ActionGroup, ActionState, ActionStatus, Executor, Outcome, PendingApproval, Reason, Report, Verdict,
    },
};
use homestate_core::{
    self as core,
    contract::{self, ApprovalAnswer, MAX_HELD_PER_MEMBER, Request},
    membership,
    request::{self, Response},
    wire::Message,
};

use crate::world::*;

pub const POLICY: &str = r#"{"kinds": {"buy": {"consistency": "escrow", "approval": {"above": 50}}, "*": {}}}"#;
const PAYLOAD: &str = r#"{"item":"headphones"}"#;

pub fn create_world() -> World {
    let mut world = World::create_with_shares([0, 0, 300]);
    world.set_policy(POLICY);
    world
}

fn build_order(request_id: &str, amount: u64) -> Action {
    Action { executor: Executor::Device, payload: Some(PAYLOAD.parse().unwrap()), ..build_purchase(request_id, amount) }
}

fn send_as_device(world: &mut World, index: usize, request: Request) -> core::Result<contract::Response> {
    world.connect(index);
    world.devices[index].link.as_mut().unwrap().exchange.send_request(request::Request::Contract(request));
    world.step_device(index, Vec::new());
    let messages = world.take_cloud_messages(index);
    let result = messages.iter().find_map(|message| match message {
        Message::Response { result, .. } => Some(result.clone()),
        _ => None,
    });
    world.disconnect(index);
    match result.expect("one round answers the request")? {
        Response::Contract(response) => Ok(response),
        other => panic!("{other:?}"),
    }
}

fn build_answer(request_id: &str, verdict: Verdict) -> ApprovalAnswer {
    static NONCE: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
    let nonce = NONCE.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
    ApprovalAnswer { request_id: request_id.into(), verdict, content_hash: None, nonce }
}

pub fn answer_action(world: &mut World, index: usize, request_id: &str, verdict: Verdict) -> core::Result<()> {
    send_as_device(world, index, Request::AnswerApproval(build_answer(request_id, verdict))).map(drop)
}

pub fn list_approvals(world: &mut World, index: usize) -> Vec<PendingApproval> {
    match send_as_device(world, index, Request::ListApprovals { after: None }).unwrap() {
        contract::Response::Approvals { approvals, has_more: false } => approvals,
        other => panic!("{other:?}"),
    }
}

pub fn get_logged_status(world: &mut World, request_id: &str) -> ActionStatus {
    world.run_rounds();
    contract::get_action_status(&mut world.log, request_id, DeviceId::CLOUD).unwrap()
}

#[test]
fn approved_effect_runs_once_after_a_failover_and_a_day_offline() {
    let mut world = create_world();
    assert_committed(&world.submit(WATCH, build_order("gum", 50)));
    assert_held(&world.submit(WATCH, build_order("headphones", 51)), Reason::NeedsApproval);
    world.sync(WATCH);
    assert_held(&world.get_status(WATCH, "headphones"), Reason::NeedsApproval);
    world.change_leader();
    let [approval] = &list_approvals(&mut world, PHONE)[..] else { panic!("one action waits") };
    assert_eq!(
        (approval.payload.as_ref().unwrap().as_str(), &*approval.member, approval.is_approver),
        (PAYLOAD, "kim", true)
    );
    answer_action(&mut world, PHONE, "headphones", Verdict::Approved).unwrap();
    assert_committed(&get_logged_status(&mut world, "headphones"));
    assert!(list_approvals(&mut world, PHONE).is_empty());
    world.change_leader();
    world.advance_time(DAY_MS);
    world.reboot_device(WATCH);
    world.sync(WATCH);
    world.sync(WATCH);
    assert_eq!(world.get_status(WATCH, "headphones").outcome, Some(Outcome::Succeeded));
    assert_eq!(Vec::from_iter(world.effects.iter().map(|effect| &*effect.request_id)), ["gum", "headphones"]);
    assert_eq!(world.get_budget().spent, 101);
    // The approval covers no other action, however alike.
    assert_held(&world.submit_and_sync(WATCH, build_order("again", 51)), Reason::NeedsApproval);
}

#[test]
fn only_an_approver_answers_and_only_an_undecided_action() {
    let mut world = create_world();
    world.submit_and_sync(WATCH, build_order("order", 90));
    assert!(!list_approvals(&mut world, WATCH)[0].is_approver);
    for verdict in [Verdict::Approved, Verdict::Denied] {
        assert!(matches!(answer_action(&mut world, WATCH, "order", verdict), Err(core::Error::PermissionDenied(_))));
        let result = world.send_request(Request::AnswerApproval(build_answer("order", verdict)));
        assert!(matches!(result, Err(core::Error::PermissionDenied(_))), "the operator has the role owner");
    }
    let other_content =
        ApprovalAnswer { content_hash: Some("0".repeat(32)), ..build_answer("order", Verdict::Approved) };
    assert!(send_as_device(&mut world, LAPTOP, Request::AnswerApproval(other_content)).is_err());
    assert_held(&get_logged_status(&mut world, "order"), Reason::NeedsApproval);

    let denial = Request::AnswerApproval(build_answer("order", Verdict::Denied));
    send_as_device(&mut world, LAPTOP, denial.clone()).unwrap();
    world.change_leader();
    send_as_device(&mut world, LAPTOP, denial).expect("a repeated request succeeds");
    assert!(answer_action(&mut world, PHONE, "order", Verdict::Approved).is_err());
    world.sync(WATCH);
    assert_refused(&world.get_status(WATCH, "order"), Reason::Denied);
    assert_eq!((world.effects.len(), world.get_budget().spent), (0, 0));
}

#[test]
fn reads_budget_and_expiry_are_checked_before_and_after_the_approval() {
    let mut world = create_world();
    assert_refused(&world.submit_and_sync(WATCH, build_order("huge", 1001)), Reason::OverBudget);
    let reads = vec![world.get_store(WATCH).get("rule").unwrap().token];
    world.submit(WATCH, Action { reads, ..build_order("stale", 60) });
    world.submit(WATCH, Action { expires_in_s: Some(60), ..build_order("late", 60) });
    world.submit_and_sync(WATCH, build_order("large", 600));
    world.put_from_cloud("rule", "no gadgets");
    world.set_budget(500, 300);
    world.advance_time(61_000);
    for (request_id, reason) in [("stale", Reason::StaleRead), ("large", Reason::OverBudget)] {
        answer_action(&mut world, PHONE, request_id, Verdict::Approved).unwrap();
        assert_refused(&get_logged_status(&mut world, request_id), reason);
    }
    assert!(answer_action(&mut world, PHONE, "late", Verdict::Approved).is_err());
    assert_refused(&get_logged_status(&mut world, "late"), Reason::Expired);
}

#[test]
fn pending_amount_stays_out_of_the_offline_submitters_share() {
    let mut world = create_world();
    world.submit_and_sync(WATCH, build_order("order", 900));
    world.sync(WATCH);
    answer_action(&mut world, PHONE, "order", Verdict::Approved).unwrap();
    assert_committed(&get_logged_status(&mut world, "order"));
}

#[test]
fn threshold_makes_the_spend_mandatory_and_needs_an_approver() {
    let mut world = create_world();
    assert_refused(&world.submit(WATCH, Action::new("free", "buy")), Reason::MissingSpend);
    world.set_policy(r#"{"kinds": {"*": {"consistency": "local", "approval": {"members": ["nobody"]}}}}"#);
    assert_refused(&world.submit_and_sync(WATCH, Action::new("door", "unlock")), Reason::Policy);
}

#[test]
fn action_without_a_handler_reaches_its_approver() {
    let mut world = create_world();
    world.get_store(WATCH).replace_effect_handler(None);
    assert_held(&world.submit_and_sync(WATCH, build_order("order", 90)), Reason::NeedsApproval);
    answer_action(&mut world, PHONE, "order", Verdict::Approved).unwrap();
    world.sync(WATCH);
    assert_eq!((world.get_status(WATCH, "order").state, world.effects.len()), (ActionState::Committed, 0));
    world.register_handler(WATCH);
    world.sync(WATCH);
    assert_eq!(world.get_status(WATCH, "order").outcome, Some(Outcome::Succeeded));
}

#[test]
fn payload_follows_once_a_newer_policy_needs_an_approval() {
    let mut world = create_world();
    let fresh_from = vec![get_device_id(LAPTOP)];
    world.submit_and_sync(WATCH, Action { kind: "book".into(), fresh_from, ..build_order("held", 90) });
    let id = contract::ActionId::new("held", get_device_id(WATCH));
    assert_eq!(contract::get_held_submission(&mut world.log, &id).unwrap().unwrap().payload, None);
    world.submit(WATCH, Action { kind: "book".into(), ..build_order("unsent", 90) });
    let policy = serde_json::from_str(r#"{"kinds": {"*": {"approval": {}}}}"#).unwrap();
    world.send_request(Request::SetPolicy(policy)).unwrap();
    world.sync(LAPTOP);
    assert!(list_approvals(&mut world, PHONE).is_empty());
    assert!(answer_action(&mut world, PHONE, "held", Verdict::Approved).is_err());
    world.sync(WATCH);
    let approvals = list_approvals(&mut world, PHONE);
    assert_eq!(
        Vec::from_iter(approvals.iter().map(|approval| approval.payload.as_ref().unwrap().as_str())),
        [PAYLOAD; 2]
    );

    world.set_policy(r#"{"kinds": {"*": {}}}"#);
    assert_committed(&get_logged_status(&mut world, "held"));
}

#[test]
fn approvals_have_their_own_limit_for_each_member() {
    let mut world = create_world();
    for index in 0..300 {
        world.submit(WATCH, build_purchase(&format!("order-{index:03}"), 51));
    }
    world.connect(WATCH);
    assert_eq!(list_approvals(&mut world, PHONE).len(), MAX_HELD_PER_MEMBER);
    assert_held(&world.get_status(WATCH, "order-100"), Reason::QueueFull);
    assert_held(&world.submit_and_sync(LAPTOP, build_purchase("own", 51)), Reason::NeedsApproval);
    let waiting = Action { fresh_from: vec![get_device_id(PHONE)], ..build_booking("trip", 1) };
    assert_held(&world.submit_and_sync(LAPTOP, waiting), Reason::FreshFrom);
    answer_action(&mut world, PHONE, "order-000", Verdict::Denied).unwrap();
    world.deliver_messages();
    assert_held(&world.get_status(WATCH, "order-100"), Reason::NeedsApproval);
}

#[test]
fn ambiguous_request_id_needs_its_device() {
    let mut world = create_world();
    world.submit_and_sync(WATCH, build_order("order", 90));
    world.submit_and_sync(LAPTOP, build_order("order", 60));
    assert!(answer_action(&mut world, LAPTOP, "order", Verdict::Approved).is_err());
    answer_action(&mut world, LAPTOP, &format!("{}:order", get_device_id(WATCH)), Verdict::Approved).unwrap();
    world.sync_all();
    assert_committed(&world.get_status(WATCH, "order"));
    assert_held(&world.get_status(LAPTOP, "order"), Reason::NeedsApproval);
}

#[test]
fn answers_and_pending_approvals_survive_a_restore() {
    let mut world = create_world();
    let early_backup = world.log.clone();
    for request_id in ["approved", "denied", "pending"] {
        world.submit_and_sync(WATCH, build_purchase(request_id, 90));
    }
    let late_backup = world.log.clone();
    answer_action(&mut world, PHONE, "approved", Verdict::Approved).unwrap();
    answer_action(&mut world, PHONE, "denied", Verdict::Denied).unwrap();
    world.sync(PHONE);
    for backup in [late_backup, early_backup] {
        world.restore_snapshot(backup);
        assert!(answer_action(&mut world, PHONE, "pending", Verdict::Approved).is_err(), "the hold answers nothing");
        (0..2).for_each(|_| world.sync_all());
        assert_committed(&world.get_status(WATCH, "approved"));
        assert_refused(&world.get_status(WATCH, "denied"), Reason::Denied);
        assert_held(&world.get_status(WATCH, "pending"), Reason::NeedsApproval);
        assert_eq!(world.get_budget().spent, 90);
    }
    answer_action(&mut world, PHONE, "pending", Verdict::Approved).unwrap();
    assert_committed(&get_logged_status(&mut world, "pending"));
}

#[test]
fn removal_of_the_approvers_device_voids_an_approval_that_has_not_committed() {
    let mut world = create_world();
    let actions = vec![build_purchase("first", 60), build_purchase("second", 60)];
    world.get_store(WATCH).submit_group(contract::ActionGroup { group_id: "both".into(), actions }).unwrap();
    world.sync(WATCH);
    answer_action(&mut world, PHONE, "first", Verdict::Approved).unwrap();
    assert_held(&get_logged_status(&mut world, "first"), Reason::Dependency);
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    answer_action(&mut world, LAPTOP, "second", Verdict::Approved).unwrap();
    assert_held(&get_logged_status(&mut world, "first"), Reason::NeedsApproval);
    answer_action(&mut world, LAPTOP, "first", Verdict::Approved).unwrap();
    assert_committed(&get_logged_status(&mut world, "second"));
}

#[test]
fn large_payload_follows_although_the_session_that_learned_of_the_approval_has_ended() {
    for is_grouped in [false, true] {
        let mut world = create_world();
        let payload = Some(format!("{:?}", "x".repeat(10_000)).parse().unwrap());
        let order = Action { kind: "rent".into(), payload, ..build_order("order", 90) };
        if is_grouped {
            let actions = vec![build_booking("first", 1), order];
            world.get_store(WATCH).submit_group(contract::ActionGroup { group_id: "both".into(), actions }).unwrap();
        } else {
            world.submit(WATCH, order);
        }
        let policy = serde_json::from_str(r#"{"kinds": {"*": {}, "rent": {"approval": {}}}}"#).unwrap();
        world.send_request(Request::SetPolicy(policy)).unwrap();
        world.open_link(WATCH);
        while contract::get_action_status(&mut world.log, "order", DeviceId::CLOUD).is_err() {
            world.run_round_trip();
            world.run_rounds();
        }
        world.disconnect(WATCH);
        world.sync(PHONE);
        world.sync_peers(PHONE, WATCH);
        world.restart_device(WATCH);
        world.sync(WATCH);
        assert_eq!(list_approvals(&mut world, PHONE).len(), 1, "{is_grouped}");
    }
}

#[test]
fn spends_of_a_group_under_equal_rules_count_together() {
    let rule = r#"{"approval": {"above": 50}}"#;
    let policy = format!(r#"{{"kinds": {{"buy": {rule}, "book": {rule}, "rent": {{"approval": {{"above": 60}}}}}}}}"#);
    // A device with the outdated policy sends the payloads on request.
    for (kind, amount, has_policy, expected_count) in
        [("buy", 45, true, 2), ("buy", 45, false, 2), ("book", 6, true, 2), ("buy", 5, true, 0), ("rent", 45, true, 0)]
    {
        let mut world = World::create_with_shares([0; 3]);
        world.set_policy(&policy);
        has_policy.then(|| world.sync(WATCH));
        let second = Action { kind: kind.into(), ..build_order("second", amount) };
        let actions = vec![build_order("first", 45), second, build_order("free", 0)];
        world.get_store(WATCH).submit_group(ActionGroup { group_id: "both".into(), actions }).unwrap();
        (0..2).for_each(|_| world.sync(WATCH));
        let approvals = list_approvals(&mut world, PHONE);
        assert_eq!(approvals.len(), expected_count, "{kind} {amount}");
        for approval in approvals {
            assert_eq!((approval.payload.unwrap().as_str(), world.get_budget().spent), (PAYLOAD, 0));
            answer_action(&mut world, PHONE, &approval.request_id, Verdict::Approved).unwrap();
        }
        assert_eq!(world.get_budget().spent, 45 + amount);
    }
}

#[test]
fn report_above_the_threshold_is_charged_and_flagged_and_starts_no_effect() {
    let mut world = create_world();
    world.effect_outcome = None;
    let webhook = Action { executor: Executor::Cloud, ..build_order("webhook", 10) };
    let actions = vec![build_order("running", 10), build_order("unstarted", 10), webhook];
    world.get_store(WATCH).submit_group(ActionGroup { group_id: "orders".into(), actions }).unwrap();
    world.sync(WATCH);
    for request_id in ["webhook", "unstarted", "running"] {
        let report = Report { charged: Some(90), ..Outcome::Succeeded.into() };
        world.get_store(WATCH).report_outcome(request_id, report).unwrap();
        world.sync(WATCH);
        let status = get_logged_status(&mut world, request_id);
        assert_eq!((status.charged, status.overcharged), (Some(90), true));
    }
    assert_eq!(Vec::from_iter(world.effects.iter().map(|effect| effect.spend.as_ref().unwrap().amount)), [10]);
    assert_eq!((contract::get_outbox(&mut world.log).unwrap().len(), world.get_budget().spent), (0, 270));
}

#[test]
fn unapproved_spend_withholds_money_only_from_its_submitter() {
    for fresh_from in [vec![], vec![get_device_id(PHONE)]] {
        let mut world = World::create_with_shares([200, 0, 200]);
        world.set_policy(&POLICY.replace("50", "500"));
        let status = world.submit_and_sync(WATCH, Action { fresh_from, ..build_order("bicycle", 800) });
        assert_eq!(status.state, ActionState::Held);
        assert_committed(&world.submit(LAPTOP, build_purchase("groceries", 200)));
        [LAPTOP, LAPTOP, WATCH, WATCH].into_iter().for_each(|index| world.sync(index));
        assert_eq!([LAPTOP, WATCH].map(|index| world.get_share(index)), [200, 0]);

        world.sync(PHONE);
        world.connect(LAPTOP);
        answer_action(&mut world, PHONE, "bicycle", Verdict::Approved).unwrap();
        world.deliver_messages();
        assert_committed(&get_logged_status(&mut world, "bicycle"));
    }
}
