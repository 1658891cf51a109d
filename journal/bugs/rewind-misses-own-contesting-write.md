# After a restore, the submitter's own concurrent write set no `contested`

**Found by** a model tester of known limits (K22).

**Symptom.** A restored gate committed a scheduled booking while its offline phone had saved a rule under the reads. No flag was set.

**Cause.** A store compares its own writes once, when the decision arrives. It dropped that comparison during a reupload and in the step of a rewind.

**Fix.** The comparison waits for the end of the reupload. A commit of the lost log moves to the fork, and one of the restored log keeps its position.

**Siblings.** An own write that the lost log had confirmed counts too, because that log never compared it with this commit.

**Remains.** Another device's write from the lost log is still exempt from such a commit's watch. A restart during the reupload skips the comparison. Neither was run.

**Test.** `own_write_that_the_restored_gate_lacked_contests_its_commit`.
