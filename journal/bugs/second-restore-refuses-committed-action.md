# After a second restore of a store, an action that had run was refused

**Found by** a model tester of reconnect storms.

**Symptom.** A retry before the first sync went from `committed` to `refused` with `duplicate`, once the guard had dropped the commit's fingerprint.

**Cause.** The restored store held the action and sent it at once. The gate found the lost commit, and stored a refusal.

**Fix.** A restored store sends an action that it took after the restore only once its first download is complete. If that shows the action's own lost commit, the entry ends with that status.

**Siblings.** A cancellation waits too. The gate still refuses other content with that request id. A restore of the cloud as well needed [another fix](cancel-refuses-lost-commit-that-guard-lists.md).

**Test.** `lost_commit_does_not_run_again_however_many_followed_it`.

**Cost.** One more round trip for those actions, and a trailing field in an entry's progress. Delaying every held action was tried first, and delayed the backup's own needlessly.
