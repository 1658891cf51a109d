# A private scope had two keys

**Found by** simulator seed 2700002065.

**Symptom.** Two replicas listed different items of one scope.

**Cause.** A restore lost the scope and its key. After an override, the creator's repeated request made the same id again, with the new leader's key.

**Fix.** After a restore, the authority derives the id of a private scope that it does not know from the requested id and the restore. If the
lost scope returns, both are named `NAME~ID`, as after any reuse of a name.

**Remains.** A request that is repeated across a rollback of every disk, before a device reveals that rollback, keeps its id.

**Test.** `creation_that_is_repeated_after_a_restore_gives_no_scope_a_second_key`.
