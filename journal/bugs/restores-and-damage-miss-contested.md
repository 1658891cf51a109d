# A resumed watch skipped the write that had contested its commit

**Found by** simulator seed 770976 (K96).

**Symptom.** After damage and a cloud restore, a concurrent put did not contest a commit.

**Cause.** This is inferred from the seed's history and the code. The store had compared the put with the commit, and ended the watch. Damage
destroyed its unsent mark. The repair resumed the watch, but took every write of the lost log for compared already.

**Fix.** Resuming a lost watch clears that list of compared writes.

**Siblings.** A watch from the guard's log, one without reads, and one from a resubmission.

**Test.** `write_of_a_lost_log_contests_a_commit_again_whose_mark_is_damaged`.

**Cost.** After such a loss, another commit of the store may become `unverifiable` by a write of the lost log.
