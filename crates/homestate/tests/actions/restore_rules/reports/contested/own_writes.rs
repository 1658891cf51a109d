//! The submitter's own write, when the decision arrives in the session that rewinds its store.

use homestate::action::Timestamp;

use super::*;

#[test]
fn own_write_that_the_restored_gate_lacked_contests_its_commit() {
    for (key, is_uploaded) in [("rule/flights", false), ("rule/flights", true), ("other", false), ("other", true)] {
        let mut world = World::create();
        let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
        let action =
            Action { reads, not_before: Some(Timestamp(world.now_ms + DAY_MS)), ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(PHONE, action), Reason::Scheduled);
        let backup = world.log.clone();
        world.get_store(PHONE).put("note", "lost by the restore").unwrap();
        world.sync(PHONE);
        world.get_store(PHONE).put(key, "no red-eye").unwrap();
        if is_uploaded {
            world.sync(PHONE);
        }
        world.restore_snapshot(backup);
        world.send_as_operator(OVERRIDE).unwrap();
        world.advance_time(DAY_MS);
        world.sync(LAPTOP);
        (0..2).for_each(|_| world.sync(PHONE));
        let status = world.get_status(PHONE, "trip");
        assert_committed(&status);
        assert_eq!(status.contested, key == "rule/flights", "{key}, is_uploaded {is_uploaded}");
    }
}
