# A repair dropped intact writes that a cloud restore had lost

**Found by** a model auditor of restores, in 12 of 12 stores. A model tester reproduced it.

**Symptom.** A store with one damaged page synced with a restored cloud, and dropped all 12 confirmed writes that the cloud
lacked, with exit 0.

**Cause.** A rebuild kept only pending writes, and downloaded the others again.

**Fix.** A rebuild also keeps the records, index blocks, epochs and actors of its intact pages. If the downloaded log lacks the
former cursor, the store rewinds to the fork, makes the lost live writes pending under their versions, and drops the versions
that it had seen superseded. Its next session is an ordinary reupload, so the protocol is unchanged. The index decides what
was live. Without it, the records and the remaining rows do, and an undecided version stays as a conflict.

If a lost write is damaged too, the reupload would pass its sequence, and every replica would drop an intact copy as a
duplicate. So the store first waits for that write's author and for the stores that the hold awaits.

**Failed attempts**, which the simulator or the page test found:

| Attempt | Result | Change |
|---|---|---|
| Keep the pinned manifest | Uploads with gaps were refused. That ended with this change and the next | It is discarded |
| Leave a superseded write's sequence open | Replicas diverged | A reupload covers what its writes supersede |
| Find the tables' roots in a scan that skipped the first page | No index ever counted as whole, and overwritten values returned | The scan skips the file's header |
| Retire what a pending write supersedes | The item was absent until the replay | It stays until then |
| List a damaged write as not live | It was retired if another store delivered it meanwhile | It counts as live, and the log is downloaded again |
| Trust that a sequence in the cloud stands for its write | Two damaged stores together removed a budget | An item keeps its last version, unless the former log retired it |

The simulator also found an action's entry that took its lost record for replicated, so the effect had no outcome. The entry
writes the record again. No test but the simulator covers that change or the last row.

**Tests.** `a_repair_keeps_what_a_restored_cloud_lacks_whichever_page_is_damaged`,
`a_reupload_keeps_its_damaged_write_if_another_store_delivers_it_meanwhile` and
`repaired_store_reports_the_commit_that_the_restore_lost`. `reupload_does_not_pass_a_damaged_write_that_an_awaited_store_has`
guards the wait, and the report after it, which the first version sent only at the next ping. Each fails without its fix.
The simulator combines damage with restores, and waives a store's report only if its repair reports a loss.
For a report that calls itself incomplete, it adds the writes that the store had and the restored log still lacks.

**Left.** A record has no checksum of its own, so all records of a damaged page are lost, with a report. If two stores both lose
parts of a lost log, they stop waiting for each other, and the first reupload can pass a write that the second has intact.
That write is lost, and at least one of the two reports it.

In seeds 200626 and 200669, with the kinds `device-damage,restore-cycle,deletion`, a repaired store refused the resubmission of
a commit as cancelled. Its actions had missed the session's `Welcome`, and still took the household for deleted. The first
guess was a local cancellation. It was wrong, but that bug existed too: a store that a hold awaits leaves a cancellation to
the gate (`store_that_lost_a_commit_leaves_its_cancellation_to_the_gate`).

With only `device-damage,restore-cycle`, 8 of the 4,000 seeds from 100000 failed at 4bb61e1: 100061, 100263, 100273, 101000, 101210,
101587, 102027 and 103622. With all kinds, none of the 4,000 seeds from 300000 failed there, and 301120 failed later.
They were traced at 48084af, except 101000 and 301120, which pass there and were traced on the same change before its rebase.

| Seeds | Cause | State |
|---|---|---|
| 102027 | [A put hid a purged delete](repair-hides-purged-delete.md) | Fixed |
| 101000 | [A report omitted a damaged value](repair-omits-value-under-lost-overwrites.md) | Fixed |
| 101210 | A repair lost two writes and reported "at least 0". The workload then used a token that names them, and took the documented refusal for a failure. It must drop its tokens after an incomplete report too | An error of the simulator |
| 100061, 101587, 301120 | A restore and a repair lost an action's commit, with a report. The workload resubmitted the action, and the second commit's write superseded later writes, as the log shows. The checker has one transaction for each action, so it misses those | Open in the checker |
| 100263, 100273, 103622 | A device had the reply that its action committed, but not the action's write, when a restore lost the commit. Damage then destroyed the action's local record, the write's last copy. The report names that record (100263) or is incomplete, but it names no key, so the checker still expects the write | Open |

In the last row the write cannot be recovered, but the action's status misleads. In 100263 it stays committed, with the version
of a write that no replica has. In the other two the resubmission is refused, although the caller had been told of a commit.

Seeds 1069 and 920004740, with the default kinds, have the cause of 100061: the log has the missed write under a new version, and
a resubmitted action's second commit supersedes it.

Seed 101139 fails with these fixes and the stricter checks of e1171e8. A read lacks a gate's write that a restore and both stores
had lost, and that the history lists for both repairs. Why the checker still expects it was not traced.

In seed 101075, on e1171e8's change before its rebase, a store is repaired twice without a loss, and the hold still lists its report
as incomplete. This is open. The likely cause, from reading the code: the first repair resets the holder's sequence, so the second
finds the guard ahead and takes the store for restored.

**Cost.** A repair needs disk space for a second copy of the store. After a restore it holds the former index in memory, takes
one more session, or two and a second download, and may wait for other devices.
