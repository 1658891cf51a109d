# Open bugs without a test

They are model-labelled, and were found while the bugs of 0.4.0 were fixed. Each comes from reading the code unless it
says "seen". The README's known issues have those with a test.

| Rank | Area | Bug |
|---|---|---|
| 1 | Writes | A command's blind `put` overwrites a version that arrived between its read under 0.4.0 and the upgrade ([no record has that read](../bugs/upgrade-forgets-command-read.md)) |
| 1 | Restore | A shard restore retires no credentials, and with `--reset-credentials` it sets a provisioning token of 0.4.0 unchecked. No restore retires a credential that was both created and replaced after its backup |
| 2 | Clients | A demotion goes unseen if the cloud sees the member's token before the owner's |
| 2 | Actions | A late report of a device that was once restored sets `unverifiable` on unrelated commits |
| 2 | Recovery | A damaged store's report may have a member's removal only in part. The resent request then succeeds without the rest |
| 2 | Recovery | Seen: in seed 145 with `--all-features`, a put that is concurrent with an erasure is not flagged. It has a gap and a leaf's erasure, as a known issue does, and is not traced |
| 2 | Recovery | After a gap, a leaf with a damaged index returns an overwritten value as a conflict (K2), and its summarized commits return without their outcomes and idempotency keys (K6) |
| 2 | Recovery | Not run: K7, K10, K25, K76, K128 and K150 ([entries](../bugs/k07-k150-erasure-and-repair-entries.md)) |
| 2 | Restore | K42 and K45, which have no fix by the arguments in `bugs/` |
| 2 | Clients | A report of `failed` is accepted while a stream's client runs the handler, if that client does not lock `lock_path` |
| 3 | Recovery | Seen: after gaps and overrides, two stores had one version with a different `read_position`. One kept that of the lost log, which the authority had lowered. No value differed. Seed 5600000142 with `--kinds restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override,scopes,erasure,removal` |
| 3 | Limits | Seen: a large transaction takes a daemon 13 to 16 times the instructions at [ten times the size](../request-scaling.md#instruction-counts), and a node more once it is indexed |
| 3 | Restore | Seen: `restore --stalled-shards` [takes 101 s](../bugs/shard-restore-recreates-groups-serially.md) for 1,000 shards |
| 3 | Speed | Seen: the first wave of `storm-overload` has a reconnect p99 of 1.1 to 1.3 s, against 0.74 s in one run of 0.4.0. It is not traced |

## Refuted leads

| Lead | Result |
|---|---|
| A budget's change during a restore hold escapes an approval rule | The hold refuses every change of a budget: `caller_without_approver_rights_changes_no_budget_while_an_approval_rule_may_be_missing` |
| A purged tombstone hides a change from a dependent | The read is stale: `purged_delete_before_a_dependency_makes_the_read_stale` |
| `http-token` removes another owner's only device | By reading, only while the policy has no `approval`, as `docs/family.md` says. The member stays an owner |

## Leads

- Seen twice: erased values returned after a restore when only a damaged leaf had the erasure. `docs/sync.md` allows that, and `docs/erasure.md` suggests otherwise.
- Seen: a lengthened webhook lease stays recorded after the store has recovered, and prolongs a restore.
- Seen: after upgrades from 0.2.0 under faults, three checked runs had superseded or missing values. In two they all preceded the upgrade; the third is not traced.
- `cluster status` ignores the archive's failures.
- Restores may ignore the reserves of bytes and inodes.
- Seen: nodes answer CORS preflights with 401.
- Seen: restores returned replaced values in 6 of 44 histories with forbidden writes.
- Seen twice: a dependent got an apparently needless `stale_read` near a restore.
- Seen: a resent `scope delete` that had run says that nothing was deleted. A downloaded erasure resets change feeds only after a repair.
- Seen once: after a restore of both a store and the cloud, `action list` lacked a held action.
- Seen: a 0.3.0 location accepts an outdated directory's revoked token. Nodes with credentials from before a reissue exit during a restore.
- Seen: `writes_on_success` that 0.4.0 left pending conflict with later ones, and so does an anonymous submitter's report with its own.
- `set_sync_to_disk` sets the format version without `complete_upgrade`. `probe_versioning` takes any read error for a bucket without versions.
- MCP has no tool for a report, so a dependent of its action without an executor may wait until its expiry.
- With an outdated directory, `add-node` can reuse the id of a lost node. A node's restart after a failed sync needs `--config` and `--settings` to be files.
