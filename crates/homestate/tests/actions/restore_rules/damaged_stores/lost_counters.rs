//! Damage destroys an escrow spend with its counters, and leaves a later version of its record.

use super::*;

#[test]
fn budget_counts_a_spend_of_which_only_the_report_returns() {
    let mut world = ArchivedWorld::new(World::create_with_shares([0, 0, 200]));
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.sync_all();
    let writes = vec![homestate::action::ActionWrite { key: "order".into(), value: Some("one pizza".into()) }];
    let action = Action { writes, executor: Executor::Device, ..build_purchase("pizza", 111) };
    assert_committed(&world.submit(WATCH, action));
    world.sync_peers(WATCH, LAPTOP);
    let backup = world.take_backup(LAPTOP);
    world.start_call(build_removal(WATCH));
    damage_text(&mut world, LAPTOP, "one pizza");
    for _ in 0..2 {
        [LAPTOP, PHONE, LAPTOP, LAPTOP].into_iter().for_each(|index| world.sync(index));
        for budget in [world.get_budget(), world.get_store(LAPTOP).get_budget(BUDGET).unwrap()] {
            assert_eq!((budget.spent, budget.escrowed, budget.overdraft), (111, 89, 0));
        }
        // The counters return with the backup, and charge nothing more.
        world.reopen_device(LAPTOP, Some(&backup));
    }
    assert!(!world.log.get_item("order").unwrap().is_absent());
}

#[test]
fn spend_that_two_repairs_write_again_is_charged_once() {
    let mut world = ArchivedWorld::new(World::create_with_shares([0, 0, 200]));
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.sync_all();
    world.get_store(WATCH).put("note", "precedes the spend").unwrap();
    assert_committed(&world.submit(WATCH, build_purchase("pizza", 26)));
    let copy = world.copy_device(WATCH);
    [WATCH, copy].into_iter().for_each(|index| damage_text(&mut world, index, "precedes the spend"));
    [copy, WATCH, copy, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    let records = world.log.list_items("\0action/pizza", None, 1).unwrap();
    assert_eq!(records[0].versions.len(), 2);
    for budget in [world.get_budget(), world.get_store(PHONE).get_budget(BUDGET).unwrap()] {
        assert_eq!((budget.spent, budget.overdraft), (26, 0));
    }
}
