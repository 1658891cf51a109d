# An action that a restore and damage had lost committed again

**Found by** the simulator, in seeds 1069, 1275 (`combined-losses-drop-put`), 920004740 and 930015597.

**Symptom.** The submitter knew of a commit. A cloud restore lost it, and damage destroyed the store's copy. After an override the
resubmitted action committed again, ran its effect again, and superseded newer values. In seed 1275 those included a put that the
repair had given a new version.

**Cause.** The rollback guard listed only the device's own commits.

**Fix.** It lists the gate's commits too. Once the store has synchronized and still has no record, a resubmission returns `committed` with the
outcome `unknown`, and the gate refuses the action as a duplicate. Before that sync the store holds the action, as it did.

**Test.** `commit_that_a_restore_and_damage_have_lost_does_not_commit_again_after_an_override`. It failed before the fix.

**Cost.** A gate's commit syncs the guard once more, unless its effect starts in the same step. The list keeps the last 500 entries that the
cloud has, so the gate's commits displace older ones. [The limit](../limits/destroyed-copies.md) has the rest.
