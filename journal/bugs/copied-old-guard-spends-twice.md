# A restored guard of 0.3.0 repeated an effect and a spend

**Found by** a model tester of known limits (K20, K116).

**Symptom.** A `tar` of the home directory from before the upgrade was restored. One request id ran twice, and 200 was spent of an escrow of 100.

**Cause.** Releases before 0.4.0 recorded no identity in the guard, and such a file was adopted unchecked.

**Fix.** `is_copy` judges every guard. One without an identity is a copy if it was created after its last modification (`tar`, `cp -a`,
`rsync -a`), or if it is unmodified and was created after its holder's saved sync (`cp -r`). The store then becomes a new holder.

**Rejected.** Counting each such guard as restored until one sync. That stops offline spending after every upgrade, and the sync gives the
restored store its spent share back.

**Siblings.** A moved store, a repair and a damaged slot use the same function. A restore over the upgraded directory leaves the newer guard.

**Remains.** A restore in place before the upgrade, and a file system without birth times, leave no evidence.

**Test.** `restored_guard_of_an_earlier_release_counts_as_lost`.

**Cost.** Copying the guard's files for the upgrade strands the share, as a copy of a guard of 0.4.0 does.
