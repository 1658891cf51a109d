# A repair added a skipped write beside its copy, and the upload panicked

**Found by** simulator seed 1100037739 on e361adef.

**How it showed.** After a cloud restore and damage to two stores: `version …:16 follows sequence 19 in a batch`.

**Cause.** The second store's repair needed only the copy of a write that the first had skipped, and made it pending. An unsent write
or a value carrier then caused a reupload anyway. That still listed the write, no longer as a copy, and added it under its original
version, behind later writes of its actor.

**Fix.** Adding the copies also empties the list of writes for the reupload.

**Test.** `reupload_for_an_unsent_write_has_a_skipped_write_only_as_its_copy` panicked without the fix.

**Cost.** None.
