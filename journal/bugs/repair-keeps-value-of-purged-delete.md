# A deleted value returned in a repair

**Found by** the simulator, in seed 323619 with `--kinds device-damage restore-cycle`.

**Symptom.** A restore lost a delete and its purge. A store with both intact and a damaged index showed the value again after its repair.

**Cause.** A repair removes an item's last version only if the lost log had retired it. That log had retired the delete instead.

**Fix.** A purged delete counts for the versions that it followed.

**Test.** `value_does_not_return_if_its_intact_delete_was_purged` failed without the fix.

**Cost.** None.
