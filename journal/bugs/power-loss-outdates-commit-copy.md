# After a power loss, a store without its lock file showed an older state

**Found by** a model reviewer of the fixes, as a limit in `docs/integrity.md`.

**Symptom.** A daemon confirmed two puts and lost power. `store.lock` was then deleted, and the WAL truncated after the first put.
`get` returned the overwritten value with exit 0.

**Cause.** [`store.commit`](missing-wal-and-lock-hide-a-loss.md) was synced only at the first commit of each WAL.

**Fix.** Each commit syncs it.

**Test.** `truncated_wal_is_reported_after_a_power_loss_without_the_lock_file` runs the real programs, and failed before the fix.
With an intact WAL the store still opens offline.

**Cost.** A third disk sync for each commit of a device, which was not timed. No format changes.

**Limit.** If the write or sync of the copy fails, the copy is removed and the commit stands. That removal is not synced.
