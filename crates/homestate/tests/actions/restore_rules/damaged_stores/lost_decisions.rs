//! A reupload has the gate's other writes for a decision, and lacks the record.

use super::*;

#[test]
fn connected_submitter_gets_a_decision_although_only_a_part_of_the_lost_one_returns() {
    let content_key = format!("\0held/trip\u{1}{}", get_device_id(PHONE));
    for keys in [&[&*content_key][..], &["\0holds"], &[&content_key, "\0holds"]] {
        let mut world = ArchivedWorld::new(World::create());
        let action = Action { fresh_from: vec![get_device_id(WATCH)], ..build_payment("trip") };
        assert_held(&world.submit_and_sync(PHONE, action), Reason::FreshFrom);
        world.advance_archive();
        // The commit deletes the content, and its index entry waits for the claim of the effect.
        let backup = world.take_backup(WATCH);
        world.sync(WATCH);
        let items = Vec::from_iter(keys.iter().map(|key| world.log.get_item(key).unwrap()));
        world.reopen_device(WATCH, Some(&backup));
        world.restore();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        world.connect(PHONE);
        world.sync(LAPTOP);
        // These stand for the intact writes of a damaged store.
        for item in items {
            let result = world.get_store(LAPTOP).write(|transaction| {
                let basis =
                    CausalContext { supersedes: transaction.get_item(&item.key)?.get_version_ids(), read_position: 0 };
                let write = PreparedWrite { key: item.key.clone(), value: item.iter_values().next().cloned(), basis };
                Ok(core::view::Transaction::write(transaction, write)?)
            });
            result.unwrap();
        }
        world.sync(LAPTOP);
        world.start_call(OVERRIDE);
        world.deliver_messages();
        (0..2).for_each(|_| world.sync(WATCH));
        assert_committed(&world.get_status(PHONE, "trip"));
    }
}
