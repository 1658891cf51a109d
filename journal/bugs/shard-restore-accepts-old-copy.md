# The restore of a shard or a household accepted an outdated copy

- **Found by:** a model tester of backups.
- **How it showed:** With a survivor as old as the copy, `restore --stalled-shards --location COPY` exited 0 without a gap. A
  confirmed put was lost, and a webhook repeated. `restore --household` returned an old value.
- **Cause:** Only the restore of a whole cluster compared its location with the recorded one.
- **Fix:** All three call `check_copy_current`, with the directory's record and the cluster's own archive. The other shards keep
  archiving, so a shard or a household is replayed at both locations, and its generation, heads and deletions are compared.
  A cluster map that missed the archive does not continue an outdated copy, and a shard is also compared if no location is named.
- **Tests:** `survivor_that_missed_the_archive_does_not_continue_an_outdated_copy`,
  `shard_restore_refuses_a_copy_that_is_behind_the_location`, `household_restore_refuses_a_copy_that_lacks_its_later_writes`.
- **Cost:** Such a restore from a copy replays the archive three times. Two admin requests have an optional `known_archive`.
