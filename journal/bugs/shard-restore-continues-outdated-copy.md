# The restore of one shard made an outdated copy the cluster's archive

- **Found by:** a model review of restores, as a lead.
- **How it showed:** With a survivor that had missed the first backup, `restore --shard` accepted a copy that lacked another
  shard's write.
- **Cause:** Only the named shard was compared, although every shard then archives to that location.
- **Fix:** A cluster map that lacks the recorded archive compares the whole location.
- **Test:** `survivor_that_missed_the_archive_does_not_continue_a_copy_that_another_shard_has_outdated`.
- **Cost:** None.
