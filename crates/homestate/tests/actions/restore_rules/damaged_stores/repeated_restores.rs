//! A second restore loses the reupload of a damaged store.

use super::*;

/// The phone's reupload skips the overwrite of `"second"`, and the watch downloads that. Only the laptop has the overwrite.
fn lose_reupload(phone_session_count: usize) -> ArchivedWorld {
    let mut world = lose_overwrites();
    damage_overwrite(&mut world, PHONE, "second");
    world.start_call(OVERRIDE);
    world.advance_archive();
    run_sessions(&mut world, &[PHONE].repeat(phone_session_count));
    run_sessions(&mut world, &[WATCH]);
    assert!(world.get_store(WATCH).get("last").unwrap().item.iter_values().eq([&build_value("last")]));
    assert!(world.get_store(WATCH).get("second").unwrap().item.iter_values().eq(["old"]));
    world.restore();
    world
}

#[test]
fn store_that_has_passed_a_skipped_write_does_not_retire_it() {
    for phone_session_count in [2, 3] {
        for order in [[LAPTOP, PHONE, WATCH], [LAPTOP, WATCH, PHONE], [WATCH, LAPTOP, PHONE]] {
            let mut world = lose_reupload(phone_session_count);
            run_sessions(&mut world, &order.repeat(3));
            assert_overwrites_everywhere(&mut world);
        }
    }
}

#[test]
fn overwrite_of_a_returned_write_supersedes_it_before_and_after_the_report_that_skips_it() {
    for order in [[LAPTOP, WATCH, PHONE], [WATCH, LAPTOP, PHONE], [WATCH, PHONE, LAPTOP]] {
        let mut world = lose_reupload(3);
        run_sessions(&mut world, &[LAPTOP]);
        overwrite_second_key(&mut world, LAPTOP);
        run_sessions(&mut world, &order.repeat(2));
        for index in order {
            assert!(world.get_store(index).get("second").unwrap().item.iter_values().eq(["newer"]), "{order:?}");
        }
    }
}
