# One flipped bit made every later backup unrestorable (K51)

- **Found by:** a model developer of backups, by reading.
- **Symptom:** Each backup exited 0, and `--keep` pruned.
- **Cause:** Reuse trusted the size and the entity tag.
- **Fix:** `scrub.rs` reads the reused documents, and the backup uploads damaged ones again. A prune does the same if no kept backup has, and fails on damage.
- **Siblings:** The shared index, scheduled backups and passive locations.
- **Test:** `next_backup_of_a_small_shard_replaces_a_pack_or_an_index_with_a_flipped_bit`, `prune_leaves_no_large_shard_with_only_backups_that_share_a_damaged_pack`, `prune_to_fewer_backups_reads_the_packs_that_no_kept_backup_has_read`.
- **Cost:** Each backup reads a shard of up to 8 MiB. A larger one is read about once in N backups under `--keep N`, and once a week. These are bounds from the code, and were not timed.
