# The gate decided again a lost commit that the guard listed

**Found by** a model tester of the core. The test for it found the repeated effect.

**Symptom.** A restore of the cloud and one of the store had both lost a gated commit. Its retry ended `refused` as `duplicate`, or as `cancelled` after
a cancellation. If the backup had the action and the override preceded the store's sync, the effect ran a second time.

**Cause.** A restored store sent the actions of its backup before its first download, and so before it uploaded the guard's fingerprints. An entry ended only
with the fingerprint of a local commit, not of the gate's. The gate refused a hold whose fingerprint had arrived.

**Fix.** The store also withholds an action of its backup whose commit the guard lists, and either fingerprint ends the entry. The gate deletes such a hold
instead of deciding it. The status is then that of any lost commit.

**Siblings.** A resubmitted or a restored entry, with and without a cancellation, an override before or after the sync, and a hold in the cloud's backup.

**Test.** `gate_does_not_decide_again_a_lost_commit_that_the_guard_lists`. Its eight cases without such a hold failed without the fix, and the other four were added with it.

**Limit.** An override before the store's sync lets the gate decide a hold of the cloud's backup, since only the guard has the commit.
