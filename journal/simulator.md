# The deterministic simulator

It reuses the Raft crate's simulation, and adds one household on top. A node's household log is rebuilt from the entries that its state machine has applied, so a crash or rollback of the Raft layer is a crash or rollback of the household too. Devices use the real SQLite store in memory instead of a model.

A seed takes about 42 ms of CPU in the release profile, on a loaded machine. The simulator has not been tested against seeded bugs in the store; the Raft layer has (`consensus.md`).

## Failures in the first 3,000 seeds

None was a bug in the store. Each was traced to the simulator or to the checker's model.

| Seeds | Finding | Cause | Change |
|---|---|---|---|
| 45, 725 | A session ended with a protocol error | Two sessions staged a catch-up at once. The device treats that as transient. | The session ends, if the device had a peer session meanwhile. |
| 39, 102 and others | A share was spent while "not usable" | The simulator recorded a restored store's share as unusable forever. | No share is recorded after a restore. This weakens the P4 and P6 checks for that store. |
| 2, 87, 616 and others | A superseded write was shown | An action wrote a key that it had not read. The store kept and flagged the concurrent write, as P1 requires, while the checker expected the gate to supersede it. | The workload avoids the case. The checker should be fixed instead. |
| 175 | The same, for a key that was read | The history did not name the read that the action's write replaces. | It does now. |
| 1,600, 2,830 | A lost write of a restored store was required | The restored store sent a held action, and the checker made it depend on all writes of the retired store. This was inferred from the traces. | Such a backup is not restored. |

The workload changed between these runs, so a seed number no longer reproduces its old failure.

## Review of the three exclusions

Someone other than the simulator's author reviewed the three changes that narrowed it. All three are undone.

| Exclusion | Verdict | Fix |
|---|---|---|
| An action writes only keys that it read | A false positive of the checker | It bounds a blind write by what the device held at submission. A first fix allowed any time up to the commit, which would also accept a gate that overwrites a concurrent write. An action's write now replaces its first declared read of that key, so the history need not name the read (seed 175). |
| A backup with an undecided action is not restored | A false positive of the checker | If the store was retired before the decision, the action depends only on what preceded its submission. The restored store must also obtain a decision, equal to any earlier one, for each action in its backup. |
| A restored store records no share | A recording error | The store reports a share of 0 until it may spend again, so every share is recorded as usable. |

The first exclusion had hidden a bug in the store. With blind writes back, 8 of the first 1,500 seeds violated P1 (58 was the first). Only uploaded puts got a marker when they came from below the purge horizon. A put that the authority applied itself, for a held action or for the cloud service, silently brought back an item whose concurrent delete had been purged. Both paths now add the marker.

## 1,000,000 seeds

Seeds 1,000,000 to 1,999,999 ran once on commit 24681b8, on 14 machines of 8 cores, in 375 s. The seeds that passed covered 68 million writes, 13 million commits, 22 million server faults or repairs and 557,077 device restores. 215 failed.

| Seeds | Finding | Cause | Fix |
|---|---|---|---|
| 202 | A read (201) or a final state (1) lacked what a completed peer sync should have delivered | **Store.** A peer sent its pong ahead of its writes that had no position, so a sync on an open session completed early. | The pong is queued behind those writes. |
| 1 (1,445,315) | A shard had no leader 120 s after the faults ended | **Store.** A removed replica deleted its data before its tombstone was durable. All nodes then lost power, and with it the knowledge that the removal was committed. The replica came back as a damaged voter, another disk was erased, and 2 of 4 voters could not elect a leader. | The data is deleted after the tombstone is durable. |
| 4 | Two commits with one idempotency key (3), or spending above the limit (1) | **Simulator.** It opened each backup with a copy of the guard. That second process recorded a pending effect as `not_run`, the original ran it, and the restore then released its key and amount. Copying the guard is outside the fault model. | A backup is opened with no usable guard, so it stays unchanged. |
| 8 | A panic | **Simulator.** The convergence check indexed the log of a shard that had just been added. | It waits for that log. |

The first guess for the idempotency keys was a bug in the store's restore path. Printing each device's status at every step showed that the backup already held `not_run`. Only seed 1,118,709 was traced that far; the other three pass with that fix alone.

A fix changes a seed's trace, so passing afterwards proves little. Each bug in the store therefore has its own test, which fails with the fix reverted. The 202 seeds also all pass on 24681b8 when peer syncs are left out of the history, which changes no message, so they hide no second finding of the other checks.

After the fixes, all 215 seeds pass and are in `crates/homestate-sim/tests/fixtures/failed-seeds.txt`, and seeds 2,000,000 to 2,019,999 pass. The million was not run again, and 20,000 seeds are too few to find a failure as rare as the last three rows.

## Review of these changes

A model that wrote none of them read the changes to the checker, the simulator and the reference model. It found three
weaknesses:

- For a retired store the checker uses the device's clock at submission. So it accepts a stale commit even if the
  restored backup holds the overwrite. It should use the clock at the backup's time. It now does, from a `DeviceBackup` event.
- `lost_deletes` in the reference model exempts more deletes than its comment says.
- `take_backup` in the actions' test harness opens its copy, so its random schedules never restore a started effect.

## Restores, removal, expiry, cancellation and the outbox

A cloud restore does not rebuild the Raft cluster. Entries carry a generation, and a restore gives every node the backup as its initial log and ignores older generations. The webhook dispatcher is a model, because the server's runs on Tokio; the outbox that it drives is the production one. Expiry, outcomes and the ledger are checked in the simulator, since a history records no wall time or outcome.

About 1 seed in 100 failed at first. The scenario changed between runs, so a seed no longer reproduces its failure.

| First seed | Finding | Cause | Fix and test |
|---|---|---|---|
| 141 | A held action was never decided | **Store.** A request that was sent again after a rewind kept its cursor from the lost log, so the end of the hold did not count as a change. | `action_that_was_sent_before_a_rewind_is_decided_when_the_hold_ends` |
| 2274 | An action's write existed twice | **Store.** A submitter that had the reply but not the log wrote the values again, and another device uploaded the originals. | The hold has a second phase. `writes_of_a_lost_commit_apply_once_whether_or_not_another_device_has_them` |
| 405 | An action's status was "not found" | **Store.** A reply carried a record that another instance of the store had written, and the entry was deleted before that record arrived. | `refusal_by_another_instance_of_the_store_is_known_before_its_record_arrives` |
| 525, 1669 | A cancelled action was decided again, and committed | **Store.** The cancellation was only in the store that a backup replaced. | The guard lists cancellations. |
| 650 | An effect stayed pending forever | **Store.** The guard shows no restore that precedes every effect start. | Every sync looks for forgotten effects. |
| 325, 4584 | Writes with a gap; a superseded version returned | **Store.** A peer session that was open during a rewind sent the rewound writes. The second finding disappeared with the same change, and was not traced. | The session ends. |
| 5080 | A put was not flagged | **Store.** Only the lost log had purged the concurrent delete, a known limit. | See `docs/sync.md`. |
| 1146 | A rewound device never finished | **Store**, in the new atomic recovery. The authority sent nothing while it ran, so the device timed out and started it again. | A keepalive. |
| 310229 | A current key read was refused as stale | **Store.** A rewound device's token omitted a write that it had compacted, and another device uploaded that write. The gate took any unseen write for a change. | It compares the versions. `superseded_write_that_returns_after_a_restore_makes_no_key_read_stale` |
| 2590 | An action was refused although its webhook was sent | A restore lost every copy of the commit. | Not fixed. It is a documented limit, and such a restore is skipped (`cloud.restore_skipped`). |
| 4804, 5871 | A needless refusal | **Checker.** The gate cannot scan from a lost cursor, and the copy beside a removed device's delete makes an absent item present. | Both are accepted. |
| 20623 | A superseded write was shown | **Checker.** It took that copy for the write of an action, whose version it was not told. | The history has the versions. |

To test the new checks, three bugs were seeded in the store, with seeds 0 to 199:

| Seeded bug | Failing seeds |
|---|---|
| The gate ignores expiry | 19 |
| The gate ignores the restore hold | 6 |
| Half of the dispatchers ignore another's start record | 0 at first, then 5 |

The last was missed because the model sent a webhook and its outcome in one step, so no dispatcher could crash between them.

Options for the write that existed twice: the submitter could upload the values for the authority to apply at the end of the hold, but they would be attributed to whichever device ended it. Writing them after the hold would let the gate decide without them. The second phase costs one more sync of the submitter, and only if no device has the writes.

For the lost webhook, a device could mark each action whose request was unanswered at the restore, and the gate could then commit it as `unknown`. That would not prevent the refusal, and the cloud service has no replica to keep such a mark, so it was not built.

## Four runs of 1,000,000 seeds with the full scenario

Each ran once, in the release profile, on 16 to 25 machines of 8 cores. A seed took 19 to 50 ms of CPU, depending on the machine.

| First seed | Commit | Failed | Cause, by its number below |
|---|---|---|---|
| 3,000,000 | 774bd1d | 14 | 1 (8 seeds), 2 (1), 3 (3), 4 (2) |
| 4,000,000 | 529c8b4 | 2 | 5 |
| 5,000,000 | 98b093a | 1 | 6 |
| 6,000,000 | 8d2fd93 | 4 | 7 (3), 8 (1) |

| | First seed | Finding | Cause | Fix and test |
|---|---|---|---|---|
| 1 | 3,109,858 | P1: an action's put was not flagged for a concurrent delete | **Store.** Its read position belonged to the log that a restore had lost, and was above the restored log's purge horizon. | A submission carries its cursor. `action_write_from_the_lost_log_is_flagged_…` |
| 2 | 3,807,273 | P3: two commits with one idempotency key | **Store.** The submitter of a lost commit wrote the key again only if it was absent. In the backup it still named an earlier action that had failed. | The key is written unless it names this action. `lost_commit_keeps_an_idempotency_key_…` |
| 3 | 3,008,269 | A new shard never had a leader | **Store.** A node with an empty disk gave up creating its replica when it heard a term above 0. A power loss can undo that term, and the others then wait for the replica. | It keeps asking. `empty_disk_creates_a_new_shard_although_…` |
| 4 | 3,557,960 | P6: a needless `duplicate` | **Checker.** The other action can have committed, unknown to every device, before a restore lost that. | Accepted only between that backup and its restore. `commit_that_a_restore_lost_justifies_only_…` |
| 5 | 4,213,769 | A shard stalled forever | **Store.** A new leader did not know that a removal was committed, and only followers learned that from the removed replica's tombstone. Another voter lost its disk, which left 2 of 4. | A leader learns it too. `new_leader_learns_from_a_tombstone_…` |
| 6 | 5,669,512 | P1: an action's write existed twice | **Store.** The shard's clock went backward after a restore hold. The submitter compared the two times, took the commit for a lost one, and repeated its writes. | A decision is dated no earlier than the last barrier. `commit_after_the_hold_applies_its_writes_once_…` |
| 7 | 6,110,088 | An action committed after its expiry | **Store.** The fix for 6 raised only the recorded time, and expiry still used the clock that had gone backward. Before that fix the record had the lower time too, which hid this from the check. | The gate uses the raised time throughout. `action_that_expired_before_the_hold_is_refused_…` |
| 8 | 6,003,531 | P1: a marker that no client wrote | **Simulator.** It told the checker that one tombstone is kept. The seed has one delete, but an outbox entry's tombstone displaced it, so the marker was right. | It subtracts the outbox's entries. That changes the check only for a history with exactly one delete. |

Each test fails without its fix. Causes 1 and 3 were found by reading the code for the final state, and not by tracing the seeds. For cause 1, seven of the eight histories are identical after the fix up to their final states, which then pass. For cause 3 the test stalls as the seeds did. Cause 4 was inferred from the histories. The [audit](audit.md) reviewed the changes for 4 and 8.

Wrong guesses: cause 2 appeared in a seed with three restores, and needs only one. The first test for cause 6 passed without the fix, because a submitter repeats writes only in the hold's second phase.

Options for cause 1: the device could lower its held actions' positions at a rewind, with no format change. But the session resends its own copy of each request, and a crash between the two steps would keep the old positions. The cursor makes the gate check it.

Cause 6 leaves its mirror image. A lost commit that only its submitter knows is found by position, or by a hold that is dated after it. If the restored log is shorter and the restoring cluster's median clock is still behind the commit's time, neither finds it before the hold ends. The simulator dates the hold with the true time, so it cannot reach this. Storing the last ticket in each record would narrow it further, and changes the format.

The simulator's clock is harsher than a server's, which never decreases on one node. A server shows cause 6 only across a change of leader.

After the last fix, seeds 7,000,000 to 7,099,999 passed on c0ce89f, in the dev profile. That is too few to find another cause as rare as these.

After the two changes to Raft, its own simulation passed seeds 9,000,000 to 9,041,999.

## The audit's two millions

Each ran once, in the release profile, on 25 machines of 8 cores, in about 4 minutes.

| First seed | Commit | Writes | Commits | Cloud restores | Failed |
|---|---|---|---|---|---|
| 20,000,000 | 8f4d4ad | 64,154,043 | 11,893,613 | 474,808 | 1 |
| 21,000,000 | fb4c4fd | 64,190,196 | 11,895,382 | 476,852 | 0 |

Seed 20,862,079 violated P2, from a bug in the store: a peer sync completed and delivered nothing. One device held the log that a restore had lost. The other received the restored log from the cloud after its `Hello`, and then ignored the peer's chunks because it had their positions. A repeated chunk must now end at a cursor that the replica contains. The cause was inferred from the history; `peer_sync_fails_if_the_logs_diverge_after_hello` reproduces it and fails without the fix. The seed passes with it. The rest of its million did not run again.

## Finding what the restore audit found

Six million seeds had passed over the restore faults that an audit then reproduced by hand. The scenario could not express them: it enrolled every device before the faults, allowed one kind of loss per seed, had no cloud service, and ran its own copies of the household driver and of storage.

Each seed now draws a subset of 15 kinds, a restore builds a second Raft cluster, and the checker knows copies, the cloud service, `fresh_from`, a replaced cluster that still runs, and that a removed device must not synchronize.

Commit 20fec4b (tag `simulator-before-generations`) is this scenario on the old restore logic.

| `--kinds` | Seeds | Failed | Examples |
|---|---|---|---|
| `cloud-restore` | 0 to 1,999 | 0 | |
| `cloud-restore,enrollment` | 0 to 19,999 | 149 | 2675 and 3946: two commits with one idempotency key. 8158: 1,179 spent of 1,000. Most others are P1 and P2 findings, which were not traced |
| `cloud-restore,removal` | 0 to 599 | 52 | 8: the hold waits forever for a removed device. From a later range, 1160 and 1174: a removed device synchronizes |
| `cloud-restore,service` | 0 to 599 | 78 | 4: a repeated put exists twice |

Wrong guess: enrollment at any time would be enough. With independent faults, 600 seeds found nothing. The late device must commit while the others are away, and be away when they return. Two correlated events do that: an outage of the archive disconnects most devices and enrolls one, and a restore inverts every device's link. Idempotency keys also had to change during a run, because both were taken in its first second. Even so the repeated key is only 8 seeds in 20,000.

On the new restore logic the scenario found one fault, in half of its seeds with the cloud service: a put that was repeated during the hold ended in conflict with its own first copy. One copy is now retired when the other is reported. A history cannot express the time for which both exist, so the simulated service waits for the hold's end, and a unit test covers the rest.

## The server's own host, WAL and storage

The household's policy takes its I/O as a trait of calls that never block. Returning every message as an output would have been purer, but the host must know a socket's queued bytes after each message, and a buffer of outputs costs memory for each active household. The split had one regression, which a server test showed only by taking 60 s: the host looked for waiting households before its own request had queued, and sent no keepalive.

Storage and the WAL take a path that carries its file system, which changed few signatures. File names come from that file system too, or a seed would not repeat. With storage, a seed takes about 100 ms of CPU in the dev profile, up from 50, on a loaded machine. The profile is flat: the devices' stores are about 40% of the samples, and the cloud 35%.

| Found by | Finding | Cause | Fix and test |
|---|---|---|---|
| Seed 46 of the Raft simulation | Two nodes lost their replicas, and only one was allowed to | **Store.** After a failed sync and a kill, the WAL's last frame was only in the page cache. Replay synced it again, which stores nothing, and the next power loss left a gap. | Replay writes the frame again. `frame_whose_sync_failed_is_durable_…` |
| Seed 11,601 | A shard stalled | **Store.** A node whose sync had failed accepted a snapshot, could not commit it, and gave up its replica. Another node then lost its disk. | It takes a checkpoint before it replaces the shard. `node_whose_sync_has_failed_refuses_a_snapshot_…` |
| Reading | The Raft log could be truncated to a catalog that was not durable | **Store.** A kill between the catalog's rename and the directory's sync. | Opening syncs the directory. `durable_index_after_a_process_crash_…` |
| Reading | Two WAL segments could start with one frame number | **Store.** An erasure abandoned an empty segment whose first write had failed. | It keeps that segment. No test of its own |
| Seeds 102,645 and 104,624 | A replica never caught up | **Store.** A file was damaged after its export had verified it, and compaction then replaced it, so no scrub read it again. The receiver refused the same bytes forever. | An export verifies again when it is read from its start. `export_that_is_read_again_…` |
| Seed 115,692 | A node kept a shard of which it had no replica | **Store.** The installation of a first snapshot failed on a full disk, after the shard was replaced in memory. | See the next row |
| Seed 30,000,022, and 4 more of 300,000 that were not all traced | A shard stalled | **Store.** The checkpoint that ends an installation failed, so the node gave up its replica. Another node then lost its disk. | The replica stays frozen until a later checkpoint succeeds, and the installation then completes. `voter_whose_installation_failed_in_its_checkpoint_…` |
| Seed 30,168,479 | Replicas differed at the end | **Simulator.** A node reports damage at its next tick, and the comparison came first. | It waits for that tick |
| Seed 30,256,109 | P6: a needless stale refusal | **Checker.** A commit that a restore then lost had written the key. | Accepted under the conditions of the `duplicate` refusal. `commit_that_a_restore_lost_justifies_a_stale_refusal_…` |
| Seed 31,377,151, and 2 more of 500,000 | An effect never got an outcome | **Store.** A rebuild lost the action's entry and kept the position through which every effect was known to have one. | A rebuilt store audits from position 0. `effect_whose_entry_a_rebuild_has_lost_…` |
| Seed 31,055,621, and 1 more | A refund was refused although the charge stayed | **Simulator.** The refusal came from a replaced cluster. | A refusal binds only if the current cluster gave it and no restore followed |
| Seed 31,124,992 | A device lacked a write | **Simulator.** The cloud appended a retired store's upload after the last sync, from a session whose closure it had not noticed. | The last sync waits until the host is idle |
| Seed 33,263,800 | P1: a put was neither shown nor superseded | **Checker.** A write without a read supersedes its own device's versions. The put came from a restored original, and the write from its restored copy. | A restored store counts as a copy if its predecessor did |
| Seed 102,598 | An action's status named versions that its writes did not have | **Store.** A store and its copy both reported one lost commit, and the merge of its records could keep the lost versions. | The record counts its rewrites. No test of its own |
| Seed 105,269 | An action expired 16 ms early | **Simulator.** Most servers' clocks were wrong, so cluster time was behind when the gate dated the action. | The check allows the lag that a leader's time had |
| Seed 1,299,965 | P1: a superseded put in the final state | **Checker.** It required a restore to recover writes that only the lost cloud and a removed device had. | `restore_need_not_recover_…` |
| 10 of 2,000 seeds | Files shorter than the catalog said | **Simulator.** Every disk generated the same file names, which collided after a snapshot. | Each start seeds its disk |

| First seed | Seeds | Commit | Failed |
|---|---|---|---|
| 100,000 | 20,000 | de2c29d | 6 |
| 200,000 | 30,000 | 025c93b | 2 |
| 30,000,000 | 300,000 | d08b74f | 7 |
| 31,000,000 | 500,000 | 82ab30a | 6 |
| 33,000,000 | 400,000 | 4670629 | 1, the checker's: it did not count the restored store of a copy as a copy |
| 40,000,000 | 1,000,000 | f3fb2e0 | 0 |

The scenario changed between these runs, so a seed may no longer reproduce its failure.

Five bugs were seeded in de2c29d, one at a time. The first undoes the fix for the stall after a node's removal, which had landed before the simulator had that procedure.

| Seeded bug | `--kinds` | Failed |
|---|---|---|
| A membership's commit is not stored at once, and the status does not wait for that | `node-replacement` | 177 of 200, and 0 without it |
| Storage syncs no household directory | Drawn | 95 of 200 |
| A checkpoint syncs no household file | Drawn | 103 of 200 |
| The WAL never syncs a frame | Drawn | 63 of 200 |
| A store that is not active is served | `cloud-restore,enrollment,device-copy` | 1 of 2,000 |

The last is barely found. The exhaustive model and the tests of the restore rules are the better check of such a rule.

Two checks had been loosened. The outbox's tombstones are no longer subtracted from the retention: a needless flag is accepted only if the log shows a purge, or if a restore may have lost one. A `duplicate` refusal against a lost commit is still possible, because the refusal overtakes the log, but it is no longer accepted once the refused device has synchronized before the restore.

## Three seeds that had not been traced

Each passed on later commits, which proves nothing, because every change shifts the random stream. Each was run again on a
commit on which it fails, with print statements added.

| Seed | Commit and `--kinds` | Finding | Cause | State |
|---|---|---|---|---|
| 113,839 | de2c29d | An effect never got an outcome | **Store.** The guard advanced once per open. The backup was of an open store that had sent an action and had never completed a sync. So its restore was not detected, and its first audit of forgotten effects was skipped as a new device's. | d655253 advances the guard for each new action. That line alone, applied to de2c29d, gives the same commit the outcome `unknown`. `effect_becomes_unknown_if_the_backup_is_of_an_open_store_…` |
| 4,000,805 | de2c29d, with `enrollment,removal,cloud-restore,old-cluster,service,refund` | P1: a read returned a version that no client wrote | **Simulator.** The version was a provisional attempt of the cloud service, which a restore lost. Only a device whose removal was under way had received it, so no report retired it. The history had only the last attempt. | The history has the attempts. |
| 31,124,992 | 82ab30a | One device's final state lacked four writes | **Simulator.** A retired store's session still had a backlog of fragments in its socket. The host read the upload behind them after the last pings of all three devices, and the slowest had not downloaded it at the comparison. | The drain waits until the host is idle. |

Wrong guesses: 113,839 was assumed to share the cause of 31,377,151, but its seed damages no store. An earlier attempt did not
reproduce 4,000,805 because it ran on a later commit.

## Overrides, shard restores and deletions

The scenario gained overrides, an operator's removal during a hold, a device's restore in the same period as the cloud's,
restores of one shard, deleted households, and a service that repeats its writes during the hold. A restore of one shard
or household still moves to a new cluster, with the other households' logs whole. Recreating the group in place was
considered and not built: Raft's checker would have to forget committed entries, and `recreation.rs` tests that step.

| First seed | Finding | Cause | Fix and test |
|---|---|---|---|
| 1,083 | `not_run`, and a refund, although the webhook was sent | **Store.** After an override the action committed again. The late report merged the first commit's `not_run` over the second's `unknown` | Two commits merge to `unknown` unless one succeeded. `lost_commit_that_never_ran_does_not_void_…` |
| 1,714 | A webhook stayed pending forever | **Store.** Its submitter reported the commit late, from the reply, so it had no outbox entry | It becomes `unknown`. `webhook_whose_commit_only_a_reply_reports_…` |
| 24,779 | A device's effect stayed pending forever | **Store.** Only the end of a hold ended the pending effects of reported commits | A reupload ends them too. `reported_commit_of_a_removed_device_…` |
| 11,690 | An action waited for a removed device | **Store.** A store reported a `fresh_from` wait from before the removal | Waits omit removed devices. `reported_action_does_not_wait_…` |
| 13,199 | P2: a completed sync lacked the cloud's writes | **Store.** A peer delivered a longer, lost log after `Hello`, and the pong compared only positions. Inferred from the history, and reproduced by the test | Only what this session has confirmed counts. `cloud_sync_does_not_complete_with_a_lost_log_…` |
| 24,771 | A repeated put stayed beside its overwrite | **Store.** The search for it began at the last restore, and it was older. Inferred from the history | It begins at the receipt. `repeated_put_is_dropped_if_…` |
| 11,894, 1,083 | The ledger lacked a charge | **Store.** The fix for 1,083 left the first commit's credit in the merged record, and the end of a hold settled only records whose charge was reduced | It settles every record with a due credit. `second_commit_stays_charged_…` |
| 427 | A repeated put stayed beside its overwrite, when another store had reported the original as live | A limit: the conflict is flagged | Documented |
| 189, 1,709 | A write was required of a store that was not awaited | **Checker.** A backup has its clock before it is restored, and a second restore may await fewer stores than the first | Both are covered |
| 26,859, 10,546, 19,810, 2,968, 50,017,624, 50,030,198 | Second versions, second decisions and a repeated key after an override | **Checker.** The waiver was too narrow. A hold may know a decision and still lack its writes or its key | The waiver covers those. The missing key was inferred from the history, and that seed's trace changed before the new waiver could be tried on it |
| 50,030,629 | A refusal changed | **Simulator.** A repaired store refused a resubmitted action itself, and was then restored, which is a documented limit | Such a backup is discarded |

Damage together with a cloud restore is left out, because it fails. A repair fetches positioned rows again, so it loses those
that the cloud has lost, and reports no loss. One store that was damaged while rewound then uploaded a sequence with a gap.

| First seed | Seeds | Commit | Failed |
|---|---|---|---|
| 50,000,000 | 33,000 | 7f4d456 | 25: 6 in the scenario of the links, 2 of damaged stores that were not traced (50,009,334 and 50,023,619), and 17 with the symptoms above |
| 51,000,000 | 21,000 | a2c500b, before its rebase | 1, in the scenario of the links |

### Seeded restore bugs

`seeded-restore-bugs.patch` adds twelve, selected by `SEEDED_BUG`. Each ran once on drawn kinds from seed 0: 2,000 seeds on
2067a74, and 500 on the scenario of 7f4d456. The first control failed 2 seeds for another cause, which are subtracted.

| `SEEDED_BUG` | Bug | Failed before, in % | After |
|---|---|---|---|
| `inactive` | A store is served before its activation is archived | 0 | 27.6 |
| `webhook` | A webhook does not wait for the archive | 0.35 | 18.2 |
| `removal` | A removal succeeds before it is archived | 0.1 | 13.8 |
| `gate` | The gate decides during the hold | 2.1 | 9.8 |
| `owner` | An owner removes a device during the hold | 0.05 | 4.4 |
| `decisions` | A store does not report a decision that it knows from a reply | 1.5 | 3.8 |
| `fence` | A replaced cluster is accepted. Before, only the server's half of the check was removed | 0.05 | 1.8 |
| `repetition` | Both versions of a repeated put stay | 0 | 0.8 |
| `ledger` | The ledger is not rebuilt | 0.4 | 0.4 |
| `copies` | A copy shares its original's activation | 0.05 | 0 |
| `grant` | A grant does not wait for the archive | 0.1 | 0 |
| `pending` | The end of the hold leaves effects pending. Its start and each upload still end the webhooks | 0 | 0 |

Wrong guess: more restores would be enough. With `restore-cycle` alone, `owner` and `fence` stayed at the control's rate.
What helped was checking each rule where it applies, instead of waiting for its rare consequence. The last three got such checks
later: the archive must list the downloading store and not only its device, it must have each spendable grant, and no effect of the
restored log may stay pending after the hold. With the same three changes by hand, `copies` then failed 214 of the 500 seeds from 0,
`grant` 214 and `pending` 7, and the control none.

### The stall after a node's removal, on release 0.1.0

`node-replacement-0.1.0.patch` applies to 0f8d324 and changes only its simulator. After the faults it adds a node, drains and
removes another as that release's `cluster remove-node` does, and cuts all power once the status is healthy.

```sh
git checkout 0f8d324 && git apply node-replacement-0.1.0.patch
cargo run --release -p homestate-sim -- simulate --seed 0 --count 200
```

172 of the 200 seeds fail. In the status dumps that were read, every voter of a shard is recovering, with its last entry not
applied. With `REMOVED_NODE_RETURNS=1` the removed node restarts too, and none fails.

## Five restore seeds of 4f3c3a8

| Seeds | At fault | Cause | Fix |
|---|---|---|---|
| 63400901 | Product | A put kept the `read_position` 250 of the first log. The third log gave a concurrent delete the position 170, and the fourth purged it. The put's second reupload then seemed to have read the delete, and got no marker | A store rewinds to before a delete that a lost put conflicts with and seems to have read |
| 63210641, 63403618 | Product | The end of a reupload loaded the authority's state again, which dropped the partial messages that `Welcome` had described and the log did not hold yet. Reading the code showed that it also dropped the spends that awaited a release, so they got no answer | `Household::reload` keeps both |
| 63107705, 63402322 | Simulator | A household that stays deleted through a restore has no hold, so the simulator damaged a store that held the only copy of a write or a decision. That combination is outside the promise | A deleted household counts as not yet reported to. No check changed |

Options that lost for 63400901:

- Lowering the put's `read_position` at the rewind. It was built, and the property test failed: replicas then disagree on
  the header of one version.
- Counting every uploaded put as read below the horizon if the log has purged anything since the fork. Not built: one
  routine purge before a report would flag every lost insert.

Wrong guess for the fragments: that another previewed frame of the same session had replaced the partial message.

## 180,000 seeds on 1230cf7

6,000 seeds from each of 30 starts between 70700000 and 74800000. Four failed, so a million was not tried.

| Seed | Failure | Cause |
|---|---|---|
| 73900316 | P2, after damage in a deleted household | Probably the gap that 4d1b3ea closed. Not rerun |
| 73801009 | A commit with no outcome | The simulator did not step to the expiry of a restored store's action that damage lost. Changed, not rerun |
| 74601376 | A link's bound on bytes | Not traced here |
| 74303175 | A shard stalled with two voters, of which one had an empty disk | **Not traced.** It is not known how the third voter was removed |

30,000 new seeds from 80000000 on 9e4b577 had no violation. At the earlier rate of 4 in 180,000, that sample would have none
about half the time, so it does not show that those failures are gone.

## The first seeds of 0.4.0

| Seeds | Count | Failed |
|---|---|---|
| 2000000000 to 2000000399, and 2000001000 to 2000007499 | 6,900 | 6 |
| 2000010000 to 2000011199, after the fix of the product | 1,200 | 0 |
| 2000020000 to 2000022999, after all fixes below | 3,000 | 3 |
| From 2000100000, with `--kinds device-restore guard-restore device-damage enrollment fresh-from refund service` | 600 | 3 |

| Seeds | At fault | Cause | Fix |
|---|---|---|---|
| 2000002036, 2000004765, 2000100115, 2000100290 | Product | A store lost its guard, and was repaired before its first sync. The repair deleted the record of the replaced holder, so that sync replaced no store, and a forgotten effect never got an outcome | The guard's sequence shows that a successor has not synchronized |
| 1100091826, 2000100083 | Simulator | A repair awaited a store whose guard was restored as a file, which now counts as lost. Nobody removed its device, as the error asks | The operator does so after 20 s |
| 2000001422, 2000001707 | A limit | A commit had become a summary, which takes 90 days, before its store was restored. No store can list summaries, so a later concurrent write set no flag | The check omits such commits |
| 2000002562 | Checker | A local action read a key ahead of the download of its store's gated write, and wrote it without a token. The cloud removed the earlier version, as documented | The model has that rule also for a declared read |
| 2000002073 | Product | A repair downloaded the first attempt of a service put, and reported it to a later log. Its receipt counted as earlier than that report, so the last attempt stayed beside it | Only a summary's receipt is compared with what the store had before its repair |
| 45, with `--kinds device-restore,device-copy,refund,enrollment,directive,ledger` | Product | A copy acknowledged a local commit before any record showed the copy, and that exempted its original's concurrent write | The store records that it assumed one store, and the copy's record makes the commit `unverifiable`. Comparing the writes again lost: the acknowledgements may be purged by then |
| 2000020173 | Product, probably | A local commit missed the write of a copied device, like seed 45 | **Open.** It passes on a later build, with no fix for it |
| 2000022071 | Product | A repair lost the index entry of an intact watch, so a concurrent write set no flag | A repair rebuilds the index from the watches |
| 2000020953 | Product | A put with an older read did not supersede the delete of its device's earlier action | See [its cause](copied-store-seeds.md) |

Seed 4453725 failed once on a branch, with the kinds and the symptom of the first row. That schedule was not reproduced.

On 5ab0b62f, before the fixes for seeds 45, 2000022071 and 2000002073, 17 of 40,000 seeds from 2100000000 failed.
The causes of the `contested` seeds and of the stalled repair are in [their own page](late-commits.md).
The others are [those of copied, restored and repaired stores](copied-store-seeds.md).

## 70,000 seeds on 1abc3f2e

Ten of 70,000 seeds from 2200000000 failed, with a release build. [Copied stores](copied-store-seeds.md) and [late commits](late-commits.md) have
their causes. No run of this size has followed the fixes, or leaves, scopes and approvals.

## All additional kinds together

Release builds of ed0a69d8 with the narrowed checks of leaves, except for the 975 seeds from 2440001000, which ran on a build
11 commits earlier. "Combined" is `--add-kinds leaves,family,scopes,erasure,ledger`.

| Seeds | Count | Failed |
|---|---|---|
| Default, from 2450000000 | 3,000 | 1 |
| Combined, from 2440001000 and from 2440003000 | 975 and 1,300 | 1 and 6 |
| `--kinds leaves,restore-cycle,archive-gap,service,enrollment`, from 500 | 500 | 0 |
| The same with `device-damage`, from 0, on 9a738e99 with the narrowed checks | 500 | 4, with the message of the [damaged store that waits for a leaf](leaves.md) |

| Seeds | At fault | Cause |
|---|---|---|
| 2450001740, 2440003114, 2440003212 | Product | Reverting a removed device's report kept `contested` and dropped its `changes`. Fixed by d4dc2aad |
| 2440001926, 2440003538 | Product | A restore lost an erasure. A damaged store reported the erasure's record, and had lost its retirement of a value. The repeated request succeeded because of the record. It now [runs again](erasure.md). **Open:** without a repeated request the value stays |
| 770976, default kinds, on 49ac77ad | Not traced | A commit is not `contested` by a concurrent put, after five cloud restores and repeated damage to both stores. It may be the repair's late search, below |
| 2440003697 | Product | After an override the gate applied a dependency's write again, and the original returned and made the dependent `stale_read`. [Fixed](family.md#reapplied-writes-in-sequences) |
| 2440003651, 2440003812 | Simulator | A held action asked for its resubmission, because damage had destroyed another action of its group. Only the second was traced |

## All features together

`--all-features` adds each of `leaves`, `family`, `scopes` and `erasure` to half of the seeds, and `ledger` to 30%. One seed in 7 has rounds
of one step, one in 5 batches of one transaction, and one in 16 a second run with `policy`. It is a flag because a change of the default
draw would give every recorded seed another scenario. A seed takes about 0.7 s of CPU on an overloaded machine, so these runs
of release builds fall far short of 100,000 seeds.

| First seed | Count | Build | Failed |
|---|---|---|---|
| 2610000000 | 1,000 | 88090416 | 73 |
| 2610000000 | 4,000 | The same, with the first fix below | 23 |
| 2610004000 | 3,000 | Before fab35906, with most of its changes | 6 |
| 2620000000 | 5,000 | f6193a8f, before its rebase | 3 |
| 2630000000 | 5,000 | 9d73db8a | 4 |
| 2640000000 | 2,000 | 0818cb2c | 1 |
| 2650000000 | 1,000 | eb9b8f3c, before its last rebase | 0 |

| Seeds | At fault | Cause | Fix |
|---|---|---|---|
| About every second seed with rounds of one step, as 2610000001 | Product | A postponed outcome removed its index entry, found the round full by that write, and added the entry again, for ever. Real rounds are too large for that | The capacity is read before that write |
| 2510005273, default kinds, on 1a6e2cde | Product | A second repair restarted the first one's search for unwatched commits, and watched every key for a commit whose watch had just ended | The search continues where it was |
| 2350000102, as a test | Product | A store was restored without its guard and then damaged. The search began after the repair's download, which had the lost commit | After any loss it begins at the position that all devices have synchronized. The guess had been a lost document |
| 2610002574 | Product | A leaf's backup lacked a subscription, so its recovered watch saw no write | The commit is `unverifiable` |
| 2620004249 | Product | A repair that had lost nothing searched too, and resumed an ended watch whose record had a pending write | It does not search |
| 5420346, with `--kinds restore-cycle,archive-gap,service,leaves,family,device-restore,device-copy,old-cluster` | Product | A leaf reported a group's records after the hold, without the relations. After a failure, the next effect stayed pending and charged | Its device asks for the permit, and the gate ends it |
| 5420062, with those kinds | A limit, **looser** | A gap lost the stored `writes_on_success` of a leaf's webhook, which no full replica had, and the leaf then reported its success | Only such an action is exempt. The first guess, that the gap had lost the applied write, was wrong |
| 2610003930 | Product, from the fix of overtaking | The gate opened the wait of a `fresh_from` and returned the submission. Its expiry wrote a refusal without a trail | Such an action does not overtake |
| 2610002950, 2610004833, 2610004911, 2620004067 | Simulator | A repair reported the loss of a dependency or of a group's action, which the application had forgotten in a restore or seen refused | The application cancels the actions that need it |
| 2610004536 | Simulator | An action declared a read of flagged keys that the history omits | It declares none |
| 2610000488 and others | Simulator, **looser** | After a gap, the old cluster sent a webhook whose commit it had archived | Its former uploads count, for that cluster alone |
| 2610000659, 2610000907 and others | A limit, **looser** | A gap lost the key of a private scope, which no device had | That scope is not read |
| 2610000392, 2630001336 | A limit, **looser** | An old cluster accepted a write that the new cluster's policy forbade, or whose author it did not know | Only such a write need not be flagged |
| 2610001770 | A limit, **looser** | After a gap and a waived report, the service's write preceded what it had read | `service_write_may_precede_what_it_has_read_only_…` bounds the exemption |
| 2620003383 | A limit, **looser** | A gap lost a write of the service, and the stores that had it were restored before their reports | `final_state_may_lack_a_service_write_only_…` bounds the exemption |
| 5410524, with `--kinds restore-cycle,archive-gap,service,enrollment,fresh-from` | Simulator, **looser** | A gap waived the decisions that no store had received only in a household with leaves | It does in each. A decision that any full replica had is not waived |
| 2630004895 | **Open** | Two stores were repaired during a restore hold, with rounds of one step and batches of one transaction. The second report was still advancing after the drain's 120 s. Why a staged batch takes about 0.5 s is not traced | An ignored test has the seed |
| 2640000849 | Product | Restores lost a put, and its store was damaged. The repair downloaded two erasures of the restored log, so its report had them with positions, as if the lost log had checked the put against them | The merge flags the put if the store has an erasure only from that download |
| 2630001648 | Simulator, inferred | A gap's lost writes were not recorded while the old cluster ran | It passes on 0818cb2c |
| 2610000192, 2610002441, 2610004104, 2610005435 | Not modelled | A gap lost a confirmed removal, or a write that only a waived store had | No seed draws `archive-gap` with `removal` or `override`. Each further case needed another exemption |

### The long run of f4036446

Of 32,000 seeds from 2800000000 with `--all-features`, 8 failed. The other 68,000 of the target were not run.

| Seeds | At fault | Cause | State |
|---|---|---|---|
| 2800006113 | Simulator | A device reported a webhook's success during the last pass of the full sync. The run ended before its upload, and so before the authority applied `writes_on_success` | Fixed: a report restarts the passes. A test has the seed |
| 2800007120 | Simulator | A leaf's repair awaited a device that had lost its guard. The remedy is that device's removal, which the simulator skips for the only full replica | **Open** |
| 2800002802 | Product, probably | A restore lost the commit of a dependent action, and after an override the gate committed it again. Its original write then returned, and made the dependency `contested`. No write was lost and no effect repeated | **Open.** The device had a copy, and `list_gate_actors` omits a record's `earlier_writes`, so it may take that write for the copy's |
| 2800010366 | Not traced | A store's third repair lost nothing, and made a commit `unverifiable`. Its first repair had an incomplete list of losses, which may still start the search for lost watches | **Open** |
| 2800020806 | Not traced | An action is refused as `group_failed`, and the checker finds no cause in its group | **Open** |
| 2800023396 | Not traced | A restored store's held action lost its content, although no document was destroyed | **Open** |
| 2800025713 | Not traced | Actions were still held by a restore at the drain's timeout | **Open** |
| 2800027518 | Not traced | A put that is concurrent with an erasure is not flagged. fdd7019f later fixed one cause of that, which may be this one | **Open** |

### Later traces of those seeds, and of nine from 3100000000

Each was run on 06cc3c67 with the fix that it names. The two corrections of the checker were run on a later commit, where their seeds still failed.

| Seeds | At fault | State |
|---|---|---|
| 3100006102, 3100006576, 3100008448 | Product | [Fixed](bugs/ended-watch-returns-as-contested.md). 2800010366 passes with that fix too |
| 2800025713 | Product | [Fixed](bugs/unlisted-store-reports-as-complete.md) |
| 3100004911, 3100015297 | Checker | [Corrected](replaced-tests/0.5.0-recovery.md) |
| 2800007120, 3100015781 | The wait of a repair | **Open.** It ends only with a removal, which the simulator declines for the last full replica |
| 2800023396, 3100014740, 2630004895, 770976 | Not traced further | **Open** |
| 2800002802, 3100000026, 3100008827 | Not traced further | They pass since other commits changed their histories, with no fix for them |

### Overtaking

The device decided alone whether an action may overtake, from its own policy and ledger. Forbidding it for `grant/` left every other
grant, and a hold during which the policy changes. Now the gate returns an overtaking submission if its policy is newer than the device's
cursor, if it would hold the action, or if the budget would refuse it. The device then sends it behind its writes. No message changed.

| Planted bug | Kinds, with `--max-batch-bytes 1` | Failed seeds, from 0 |
|---|---|---|
| An action with only `writes_on_success` overtakes | `family` | 84 of 200 |
| Neither the device nor the gate looks at the free pool | `refund` | 6 of 200 |
| Only the device does not | `refund` | 0 of 200: the gate returns those |

The simulator checks both rules at each submission. The history checker has them too, each with a planted history, but needs a replica that
reads before the overtaken write arrives: it found the second bug in none of 400 seeds.

## Faults and checks of a seed

The seed chooses 3 to 7 servers, 3 or 5 replicas and 2 to 4 devices, and shrinks sizes, limits and retention times. For about 8 simulated seconds the
devices read, write and submit actions, under these faults:

| Area | Events |
|---|---|
| Network | Loss, delay, reordering, duplicates, one-way and full partitions, resets, half-open sessions |
| Servers | Kills, pauses, power loss, overload, added and drained nodes, added shards |
| Disks | Torn and reordered writes, failed syncs, slow and full disks, one server's rollback or erasure |
| Devices | Offline periods, peer sync, reboots, crashes during an effect, wrong clocks |
| Outbox | Dispatchers that crash or overlap, lost webhooks and responses |

Then the faults end. A seed fails if:

- the checker has a finding, Raft violates a safety property, code panics, or a session ends with an unexplained error;
- a server's items differ from those of a log that is never compacted;
- a rule of [restores](../docs/restore.md), [repairs](../docs/integrity.md), expiry, outcomes or the budget's ledger is broken;
- within 120 simulated seconds the devices do not sync, get every decision and end every effect, or within 150 more the cluster is not healthy.

Two further scenarios run:

| Scenario | Events | Fails if |
|---|---|---|
| The [archive's procedures](../docs/backup.md), every seed | Interleaved and interrupted commands on up to six clusters, with locations that fail, are copied or are emptied | Two clusters can confirm, a confirmed write is lost, or a webhook repeats |
| Slow links, every 16th seed or with `--links` | 32 to 256 kbit/s, sessions of 3 or 6 s, unresponsive and retired addresses | A device exceeds a [bound](../crates/homestate-sim/src/simulate/links/bounds.rs) on time, bytes or connections. About one seed in 6,000 [exceeds that on bytes](congestion.md#the-simulator) |
