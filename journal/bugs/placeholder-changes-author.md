# A device's write was attributed to the cloud

**Found by** the simulator, in seed 303713 with `--kinds device-damage restore-cycle`.

**Symptom.** One node returned the cloud as the author of a device's put.

**Cause.** A damaged store had lost the device of an actor, so the placeholder of its reupload named the cloud. A batch stores one device
for each actor and took that of the first write, so merging the placeholder with later writes changed their author.

**Fix.** In a batch, any other device of an actor replaces the cloud.

**Test.** `placeholder_of_an_unknown_author_does_not_change_that_of_other_writes` failed without the fix.

**Cost.** None.
