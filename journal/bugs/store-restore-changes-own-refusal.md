# A device's own refusal became a commit after a restore of its store

**Found by:** simulator seed 50,030,629. It was K15, and the documents listed it as a limit.

**Symptom:** A device refused an action offline. Its store was restored from a backup, and the same request id then committed and
spent. A backup that held the action sent it to the gate by itself.

**Cause:** Only the store recorded the refusal.

**Fix:** The guard lists each refusal with its reason, in the 12 bytes of a commit's fingerprint. A resubmission gets that reason,
without the detail and whatever its content. An entry that a backup still holds is cancelled, so its reason becomes `cancelled`.

**Tests:** `refusal_of_the_device_survives_a_restore_of_its_store` and `backup_that_holds_an_action_does_not_commit_it_after_its_refusal`
in `crates/homestate/tests/actions/guard_failures.rs` failed before the fix. `refusals_have_their_own_limit_in_the_guard_until_a_sync`
covers the limit.

**Cost:** A refusal by the device syncs the guard. After 5,000 refusals without a sync with the cloud, a further one is an error that
decides nothing. Refusals take no room from commits. The guard's encoding is unchanged.
