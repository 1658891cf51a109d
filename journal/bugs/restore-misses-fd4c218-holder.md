# A second restore repeated an effect of the holder that fd4c218's first restore created

**Found by:** the model that fixed [second-restore-repeats-effect](second-restore-repeats-effect.md), as a remainder.

**Symptom:** fd4c218 opened a backup on a new machine and ran a `local` action offline. After the upgrade and another restore of that backup
the action ran again. So it did on the upgraded original of a copy that fd4c218 had opened.

**Cause:** The holder index lists no holder that fd4c218 created, and its guard names a directory but no device.

**Fix:** An upgraded store adds its holder to the index. It, and a store that has replaced its holder, also search the guard directory for
guards without a download count (`guard/unindexed.rs`). One whose directory has a store of the device enters the index. One whose store is gone
counts only for a replacing holder, and only for a submission with the same request id and content that no other device's record explains.

**Tests:** `restore_repeats_no_effect_of_a_holder_that_an_earlier_release_created` failed without the fix.
`restored_store_runs_the_request_ids_of_other_devices_of_an_earlier_release` checks the exclusions.

**Cost:** An index file for each upgraded device, and a read of each file in the guard directory at each open of such a store. A platform's own
guard cannot be searched. A guard of another device [can still match](../limits/what-earlier-releases-did-not-record.md).

**Rejected:** Counting every guard with the store's path, which misses a restore to another path and blocks all request ids of an earlier device.
