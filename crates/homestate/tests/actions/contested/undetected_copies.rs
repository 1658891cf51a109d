//! A copy acknowledges a commit before any record shows that its device has several stores.

use super::*;

#[test]
fn acknowledgement_of_an_undetected_copy_does_not_exempt_the_write_of_its_original() {
    for is_restarted in [false, true] {
        let mut world = World::create();
        let copy = world.copy_device(LAPTOP);
        world.get_store(LAPTOP).put("rule/quiet", "21:00").unwrap();
        commit_timer(&mut world, "wake");
        (0..2).for_each(|_| world.sync_peers(PHONE, copy));
        [PHONE, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        if is_restarted {
            world.restart_device(PHONE);
        }
        [copy, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        let cause = world.get_status(PHONE, "wake").contested_cause;
        assert_eq!(cause, Some(ContestedCause::Unverifiable), "is_restarted is {is_restarted}");
    }
}
