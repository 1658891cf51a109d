# After a second restore, a repair's put hid a purged delete

**Found by** the simulator, in seed 142215 with `--kinds device-damage restore-cycle`.

**Symptom.** A put ended as an item's only version, with no flag for a concurrent delete.

**Cause.** A restore lost the put, and the restored log purged the delete. A damaged store downloaded that log, and rewound to upload
the put. A second restore then lost the purge. The reupload brought both back, and stated that the put had had a position, so the
authority took it for one that the purging log had checked.

**Fix.** If the downloaded log has purged since the fork, the repair gives its former log's puts a reserved read position. The authority
checks such a put as one without a position. The formats are unchanged, and fd4c218 treats it as an old read.

**Test.** `a_confirmed_put_is_flagged_for_a_purged_delete_that_a_second_restore_loses_during_the_repair`, which failed without the fix.

**Cost.** Such a put may be flagged needlessly whenever a later restore loses both it and a purge, and it may set `contested`.
