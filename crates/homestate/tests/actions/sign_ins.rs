//! The actions of a signed-in member, whose role is that of its last token.

use homestate::{
    DeviceId, Principal, Role,
    action::{Action, ActionGroup, ActionId, Executor, Outcome, Reason, Timestamp},
};
use homestate_core::{
    contract::{self, EffectState, Request},
    request::{self, Response},
    wire::Message,
};

use crate::{
    approvals::{get_logged_status, list_approvals},
    world::*,
};

const OWNERS_ONLY_POLICY: &str = r#"{"kinds": {"book": {"roles": ["owner"]}}}"#;

fn build_action_id(request_id: &str) -> ActionId {
    ActionId::new(request_id, DeviceId::for_sign_in("jonas", 0))
}

fn send_as_member(world: &mut World, role: Role, request: Request) {
    let principal = Principal { device: DeviceId::for_sign_in("jonas", 0), member: "jonas".into(), role };
    world.authority.open_session(0, principal);
    world.authority.receive(0, Message::Request { id: 0, request: request::Request::Contract(request) });
    world.run_rounds();
    let Some(Message::Response { result, .. }) = world.authority.poll_reply(0) else { panic!("no response") };
    result.unwrap();
}

fn build_scheduled_requests(world: &World) -> [Request; 2] {
    let (not_before, payload) = (Some(Timestamp(world.now_ms + 1000)), Some(r#""secret""#.parse().unwrap()));
    let action = Action { not_before, payload, ..Action::new("trip", "book") };
    let group = ActionGroup { group_id: "group".into(), actions: vec![action.clone()] };
    [Request::SubmitAction(action), Request::SubmitGroup(group)]
}

#[test]
fn held_action_is_decided_with_the_current_role() {
    for request in build_scheduled_requests(&World::create()) {
        let mut world = World::create();
        world.set_policy(OWNERS_ONLY_POLICY);
        send_as_member(&mut world, Role::Owner, request);
        send_as_member(&mut world, Role::Member, Request::ListApprovals { after: None });
        world.advance_time(1000);
        assert_refused(&get_logged_status(&mut world, "trip"), Reason::Policy);
    }
}

#[test]
fn webhook_is_rechecked_with_the_current_role() {
    let mut world = World::create();
    world.set_policy(OWNERS_ONLY_POLICY);
    let action = Action { executor: Executor::Cloud, ..Action::new("trip", "book") };
    send_as_member(&mut world, Role::Owner, Request::SubmitAction(action));
    send_as_member(&mut world, Role::Member, Request::ListApprovals { after: None });
    let request = Request::StartAttempt { id: build_action_id("trip"), dispatcher: 1, retry_window_ms: None };
    let expected = contract::Response::Effect(EffectState::Ended(Some(Outcome::NotRun)));
    assert_eq!(world.send_request(request), Ok(Response::Contract(expected)));
}

#[test]
fn held_action_keeps_its_payload_only_for_an_approval() {
    for request in build_scheduled_requests(&World::create()) {
        let mut world = World::create();
        send_as_member(&mut world, Role::Member, request.clone());
        let held = contract::get_held_submission(&mut world.log, &build_action_id("trip")).unwrap();
        assert_eq!(held.unwrap().payload, None);
        world.set_policy(r#"{"kinds": {"book": {"approval": {}}}}"#);
        world.advance_time(1000);
        assert_held(&get_logged_status(&mut world, "trip"), Reason::NeedsGate);
        send_as_member(&mut world, Role::Member, request);
        assert_eq!(list_approvals(&mut world, LAPTOP)[0].payload, Some(r#""secret""#.parse().unwrap()));
    }
}

#[test]
fn write_of_the_service_contests_a_members_commit() {
    let mut world = World::create();
    let reads = vec![world.get_store(LAPTOP).get("rule/seat").unwrap().token];
    send_as_member(&mut world, Role::Member, Request::SubmitAction(Action { reads, ..Action::new("trip", "book") }));
    world.put_from_cloud("rule/seat", "window");
    assert!(get_logged_status(&mut world, "trip").contested);
}
