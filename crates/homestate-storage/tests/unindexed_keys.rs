//! The memory of a household whose indexing is behind.

mod support;

use homestate_core::{memory_log::MemoryLog, view::ItemView};
use homestate_storage::Storage;
use support::*;

/// Known issue, rank 2: While a node's indexing lacks CPU time, a list holds all of a household's unindexed keys in memory.
#[test]
#[should_panic(expected = "the unindexed keys take")]
fn known_issue_list_holds_every_unindexed_key() {
    let (directory, options) = (tempfile::tempdir().unwrap(), build_manual_options());
    let (storage, mut log) = (Storage::open(directory.path(), options.clone()).unwrap(), MemoryLog::default());
    for entry_index in 1..=40 {
        let writes = (0..1000).map(|index| Write::put(format!("{index}/{entry_index:01000}"), "value")).collect();
        let append = build_append(&mut log, 1, &[writes]);
        log.apply(&append).unwrap();
        assert!(storage.apply(SHARD, entry_index, HOUSEHOLD, append).unwrap());
    }
    storage.checkpoint().unwrap();
    let household = storage.get_household(HOUSEHOLD).unwrap();
    assert_eq!(household.lock_for_query().unwrap().list_items("", None, 10).unwrap().len(), 10);
    let cache_bytes = storage.get_cache_bytes() as u64;
    assert!(cache_bytes <= 3 * options.segment_bytes, "the unindexed keys take {cache_bytes} bytes");
}
