//! The hold gives no answer that a missing report could contradict.

use super::*;

fn assert_fails_for_hold(world: &mut ArchivedWorld, request: contract::Request) {
    let error = world.send_request(request).unwrap_err();
    assert!(error.to_string().starts_with("until the hold after a cloud restore ends"), "{error}");
}

#[test]
fn report_does_not_overturn_an_unreported_outcome() {
    let mut world = ArchivedWorld::create();
    assert_committed(&world.submit_and_sync(PHONE, Action { executor: Executor::None, ..Action::new("trip", "book") }));
    world.advance_archive();
    world.get_store(PHONE).report_outcome("trip", Outcome::Failed.into()).unwrap();
    world.sync(PHONE);
    world.restore();
    let report = contract::Request::Report {
        request_id: "trip".into(),
        report: Outcome::Succeeded.into(),
        on_unread: Default::default(),
    };
    assert_fails_for_hold(&mut world, report.clone());
    world.sync_all();
    assert!(matches!(world.send_request(report), Err(core::Error::InvalidInput(_))));
    assert_eq!(world.get_status(PHONE, "trip").outcome, Some(Outcome::Failed));
}

#[test]
fn refunds_do_not_exceed_the_charge_beside_an_unreported_one() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 0);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("trip", 500)));
    world.advance_archive();
    let build_refund =
        |id: &str, amount| contract::Request::Refund { request_id: "trip".into(), refund_id: id.into(), amount };
    world.send_request(build_refund("first", 50)).unwrap();
    world.sync(PHONE);
    world.restore();
    assert_fails_for_hold(&mut world, build_refund("second", 480));
    world.sync_all();
    assert!(matches!(world.send_request(build_refund("second", 480)), Err(core::Error::InvalidInput(_))));
    assert_eq!(world.get_budget().spent, 450);
}

#[test]
fn unreported_action_is_not_called_unknown() {
    let mut world = ArchivedWorld::create();
    let json = format!(r#"{{"request_id": "trip", "kind": "book", "fresh_from": ["{}"]}}"#, get_device_id(LAPTOP));
    world.send_request(contract::Request::SubmitAction(serde_json::from_str(&json).unwrap())).unwrap();
    world.sync(PHONE);
    world.restore();
    let cancellation = contract::Request::Cancel { request_id: "trip".into() };
    assert_fails_for_hold(&mut world, cancellation.clone());
    assert_fails_for_hold(&mut world, contract::Request::GetStatus { request_id: "trip".into() });
    world.sync(PHONE);
    world.send_request(cancellation).unwrap();
    world.sync_all();
    assert_refused(&world.get_status(PHONE, "trip"), Reason::Cancelled);
}

#[test]
fn sync_resets_staleness_only_after_the_hold() {
    let mut world = ArchivedWorld::create();
    world.set_policy(r#"{"kinds": {"timer": {"consistency": "local", "max_staleness_s": 10}}}"#);
    world.advance_archive();
    world.restore();
    world.advance_time(11_000);
    world.sync(LAPTOP);
    assert_held(&world.submit(LAPTOP, Action::new("first", "timer")), Reason::StaleCopy);
    world.sync(PHONE);
    assert_committed(&world.submit(PHONE, Action::new("second", "timer")));
}

#[test]
fn repeated_put_waits_for_the_report_of_its_first_version() {
    let mut world = ArchivedWorld::create();
    let versions = put_note(&mut world);
    world.sync(PHONE);
    world.restore();
    assert!(matches!(send_note(&mut world), Err(core::Error::Unavailable(_))));
    world.sync(PHONE);
    assert_eq!((put_note(&mut world), world.list_awaited()), (versions, vec![LAPTOP]));
}

#[test]
fn late_report_drops_a_repeated_put_only_if_that_replaced_no_later_value() {
    for (is_repaired, has_later_value) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = ArchivedWorld::create();
        archive_photo(&mut world);
        put_note(&mut world);
        world.sync(PHONE);
        world.get_store(PHONE).get("note").unwrap();
        world.get_store(PHONE).put("note", "overwrite").unwrap();
        world.sync(PHONE);
        overrides::restore_and_override(&mut world);
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        if has_later_value {
            world.put_from_cloud("note", "later");
        }
        put_note(&mut world);
        assert_eq!(world.log.get_item("note").unwrap().versions.len(), 1);
        send_report(&mut world, PHONE, is_repaired);
        let version_count = world.log.get_item("note").unwrap().versions.len();
        assert_eq!(version_count, 1 + usize::from(has_later_value), "is_repaired is {is_repaired}");
    }
}
