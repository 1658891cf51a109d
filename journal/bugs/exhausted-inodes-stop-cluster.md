# Small households exhausted the inodes, and every shard stopped

- **Found by:** a model tester of nodes.
- **Symptom:** All nodes ran out of inodes together, with bytes to spare. No action, put or deletion committed.
- **Cause:** The reserve counted only bytes, and creations ignored it. A failing checkpoint then made every follower drop all entries, deletions included.
- **Fix:** A quarter of the inodes, up to 65,536, is a reserve like that of bytes. A shard's leader refuses a creation once indexing every household could reach it.
- **Siblings:** A snapshot or repair claims its inodes first, and a first index takes none of the reserve unless it serves an erasure or frees bytes. If a quorum cannot write its checkpoints, its replicas still take what the reserve admits, up to the memory backlog, so a deletion commits. A failed checkpoint then deletes that household's files for inodes as it did for bytes.
- **Test:** `no_household_is_created_without_disk_space_or_inodes_and_a_retry_is_answered`, `a_shortage_of_inodes_counts_as_one_of_bytes_only_below_their_reserve`, `first_index_and_snapshot_leave_the_last_inodes`, `deletion_of_a_household_frees_a_disk_that_has_no_inodes_for_a_checkpoint`, `shard_whose_disks_are_all_full_commits_what_the_reserve_admits`.
- **Cost:** A disk holds about a fifth as many households as it has unreserved inodes. Below the reserve, the weekly erase of a household without an index waits. A deletion needs [room in the WAL](full-wal-blocks-deletion.md).
