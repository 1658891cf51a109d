# A repair let a put overwrite a concurrent delete without a conflict

**Found by** the simulator, in seed 102027 at 48084af with the kinds `device-damage,restore-cycle`.

**Symptom.** A damaged store had an unsent put. Another device deleted the item, and the restored cloud purged that delete.
After the repair every replica showed the put, with no conflict.

**Cause.** The authority flags a put whose read position is below the purge horizon. This put's read position, 139, belonged to
the lost log. The horizon was 139 too, and the fork 66. A reupload is judged by its fork, but a repair puts the unsent writes back
after its reupload, so they were an ordinary upload.

**Fix.** The repair lowers a salvaged put's read position to the fork, also that of a put which waits.

**Test.** `a_salvaged_put_from_the_lost_log_is_flagged_for_a_delete_that_the_restored_log_purged` fails without the fix. The seed
passes with it, and shows the conflict.

**First attempt.** It lowered the position only if the purge preceded the repair.
`a_salvaged_put_is_flagged_for_a_delete_that_is_purged_between_the_repair_and_its_upload` failed with it.

**Cost.** As in a reupload, such a put is also flagged if its item never existed.
