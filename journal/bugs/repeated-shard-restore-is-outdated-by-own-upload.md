# A repeated shard restore was refused because of its own upload

- **Found by:** a model developer, from an intermittent failure of `shard_restore_refuses_a_backup_that_is_older_than_the_running_archive`.
- **How it showed:** `restore --stalled-shards --location` called a current location an outdated copy.
- **Cause:** An interrupted attempt had uploaded the new generation to the running archive, with which the next one compared the location.
- **Fix:** That upload does not count while the shard is restoring, if the location has the generation's claim and the replica has its content.
- **Test:** `shard_restore_that_failed_after_its_upload_to_the_archive_can_be_repeated` failed with the previous program.
- **Cost:** None.
