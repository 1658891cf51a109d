# What a restore hold must delay, and what an override waives

A restored cloud cannot know what its lost log had. Each argument compares two histories in which the cloud has the same state
until an awaited store reports.

**The hold has no timeout (K29).** In one history the silent store is destroyed. In the other it is offline, and has a commit whose
effect ran. A timeout ends the hold in both, and the gate then commits that idempotency key again. Only the operator can tell them
apart, so only the operator ends the hold: by removing the device, or by the override. `no_timeout_ends_the_hold` has the trace. A
discarded copy, and a guard that is lost after the store's last sync, are the same case, because a store without its guard cannot
tell that it is not a copy. A report that exceeds the quota waits for the operator too, since dropping it loses confirmed writes.

**After an override, the gate may decide again (K9).** The override is the operator's statement that the gate shall decide without
the missing reports. The only copies of the lost commits, charges and writes are in the missing stores, so any decision may repeat
or contradict one. Webhooks and grants wait for the archive, so no lost log has sent or granted one.

**A device whose removal was lost can sync (K38).** The restored log equals that of a history without the removal, in which the
hold awaits that device and must accept its report. The removal's command had not succeeded. When a store reports the removal, the
device's later writes are flagged and its outcome reports reverted. What it has read meanwhile cannot be taken back.

**A service write with a `request_id` that the log lacks waits.** An id is an opaque string, so a new one cannot be told from one
whose first write only an awaited store has. The answer to a retry must be the first write's versions, which the cloud does not
have. Storing the write under a new version [was tried](../bugs/retried-put-changes-version-across-restore.md): it returned
beside an overwrite of the first. So every id that the log lacks may be in the lost log, and gets a 503 that is safe to retry.
A write whose id the log has, a write without an id, and every write of a device do not wait.

**A value that a write of the hold replaces is erased only after the hold.** A store may report a policy or a removal that forbids
that write, whoever made it, and the value must then return. If it is from before the fork, no report has it.
[Everything else is compacted and erased](../bugs/hold-suspends-erasure.md).

**After an override, a report cannot undo what the cloud has erased.** The override confirms the hold's writes and resumes compaction, and
waives the removals and policies that only the missing stores know. A late removal flags its device's writes, but a value that they replaced
returns only if the log still has it, which excludes a skipped one. A late report [returns a put](../bugs/late-report-loses-accepted-put.md)
beside the forbidden write that names it. If the policy or a write between the two has been superseded, the compacted log equals that of a
history in which the put was replaced legitimately, so the put does not return.

**A rule that no log or store has flags nothing.** If a restore loses a policy or a removal and damage destroys its only copy, every replica
equals that of a history in which the destroyed write was another. The repair reports the loss, and the hold then needs the override.

**A device that an unawaited copy reveals begins the hold again.** This needs a restore without a complete archive. That device may have a
commit, or the start of a webhook, that the log lacks, and no operator has waived it. So the gate waits and pending webhooks become `unknown`,
which repeats nothing.
