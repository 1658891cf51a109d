# Damage to one row lost the writes of a commit without naming them

**Found by** the simulator, in seed 940090112, and in 115384 with `--kinds device-damage restore-cycle`.

**Symptom.** An action was `committed`, its write was in no log, and the repair's report named only a system item.

**Cause.** A store that knows a lost commit only from the reply reports its writes in one item, and deleted the action's content
at once. It did not report them again after a repair.

**Fix.** The store keeps the content until the authority has applied the writes, and reports them again after a repair with a
loss. If the content is destroyed too, the report names it.

**Test.** `writes_of_a_lost_commit_return_if_only_their_report_is_destroyed`.

**Cost.** Such an action's documents stay until the hold ends.
