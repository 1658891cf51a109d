# Changed checks: overtaking, shared backlogs and windows

Model-labelled, by a model that wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| Four tests in `queued_actions.rs` | Their action has an idempotency key | Right: without it the action overtakes and never waits, and their assertions are unchanged. It left cancellation and the grant untested for an action that may overtake. `overtaking.rs` now has both, and the second found the bug below |
| `upload_that_arrives_during_a_reconnect…` | A value of 8 KB in place of 4 bytes | Right: only a large backlog still waits for `Welcome`, which the test needs. The small one has a new test |
| `window_follows_the_latency_of_acknowledgements` | Follows the proportional rule | As strict: five exact values in place of three, with both clamps. The assertion on `is_premature` went with that function. `a_paced_session_fills_any_link…` is unchanged |
| Bounds of the new timed tests | Three were raised before their first commit, so the earlier values are unknown | They guard against regressions, and do not show the targets. 60 ms rejects the 588 ms without overtaking, but is above the target of 50. 160% and 200% reject the first design's 176% and 454%, but are above 130%, and are relative to one uploader, not to the required bytes |

## Changes of this review

No second model has checked them.

| Check | Change | Planted violation |
|---|---|---|
| What a commit shows the cloud to hold | **Looser** for an action that may overtake: gated, submitted with a link, and without writes, an idempotency key, a group or a dependency. It passes on its device's writes through the last one under its reads. P3 still uses the whole past. A history does not show `on_unavailable`, `writes_on_success`, the grant or the free pool, so scenario tests cover those | `only_a_live_action_without_writes_or_a_key…`, `live_action_must_not_overtake…` |
| `PurgeLost` | **Looser**: an overwrite of the purged delete ends the exemption only for a replica that holds it. Before, an overwrite at any time did, even the one that resolved the conflict which the read had shown. In seed 108210 damage had destroyed the purge, the repair reported that, and the tombstone flagged a put as a marker would | `purged_delete_may_stand_in_for_a_marker_only_until…` |
| `batches_of_one_transaction…` | Its seeds, limits and assertions are unchanged. They had reached `RequiredPart` by chance, and stopped when the protocol's timing changed. With `--max-batch-bytes` the simulator now adds peer syncs from a compacted device that is ahead | |

## On real programs

Debug builds, three nodes, and a proxy that limits the upload. One run each.

| Scenario | Result |
|---|---|
| An import at 20 KB/s changes the reads of three queued actions; also with the leader or the daemon killed | All refused with `stale_read`, and a second device has every item |
| A queued action is cancelled | Refused with `cancelled` |
| The first uploader of a shared backlog is killed, or its link stalls | The second completes in 4 to 5 s with all 1,801 items |
| 24 syncs with 1 to 3 held actions, with and without effects | After each exit 0, another device had the same items, outcomes and spending |
| 300 unspent, the absent device's part lent, and it returns while a borrower is offline | The shares total 300 at each step, and the three devices spend exactly 300 offline |

| Bug | Fix |
|---|---|
| `action submit` waited for the import that its action had overtaken, until its timeout | The decision of an action without writes ends the wait. An effect's outcome still waits for the upload, up to 5 s |
| An action overtook its device's delete of a grant that only the gate's newer policy named | No action overtakes a write under `grant/`. [The gate's check](../simulator.md#overtaking) has replaced that rule |
