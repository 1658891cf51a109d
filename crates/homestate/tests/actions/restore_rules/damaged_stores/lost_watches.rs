//! Damage destroys a document with which the store watches the reads of a commit.

use super::*;

#[test]
fn concurrent_write_contests_a_commit_whose_watch_has_lost_its_index_entry() {
    for kind in ["timer", "book"] {
        let mut world = ArchivedWorld::new(World::create());
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", kind) }));
        damage_text(&mut world, LAPTOP, "watched/");
        [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(LAPTOP, "trip").contested, "{kind}");
    }
}
