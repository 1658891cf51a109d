# Damage to the last commit before a power loss went unreported

**Found by** the author of the witness, as a stated limit. A model tester reproduced it.

**Symptom.** After an emulated power loss and one flipped bit in the WAL's last commit, a saved write was gone, and `verify`
and `sync` exited 0.

**Cause.** The witness was not synced, so the damaged commit looked like a torn one.

**Fix.** The witness's sync is [part of the commit](failed-commits-replace-saved-write.md), which costs a second disk sync.

**Test.** `a_commit_fails_unsaved_if_the_lock_file_cannot_be_synced` gives the lock file a descriptor that accepts writes
and fails syncs, so it passes only if a commit waits for that sync.
