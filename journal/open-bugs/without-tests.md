# Open bugs without a test

They are model-labelled, and were found while the bugs of 0.4.0 were fixed. Each comes from reading the code unless it
says "seen". The README's known issues have those with a test.

| Rank | Area | Bug |
|---|---|---|
| 2 | Recovery | Actions fail while a store's repair waits |
| 3 | Recovery | Seen: after gaps and overrides, two stores had one version with a different `read_position`. One kept that of the lost log, which the authority had lowered. No value differed. Seed 5600000142 with `--kinds restore-cycle,archive-gap,service,leaves,device-restore,combined-loss,override,scopes,erasure,removal` |
| 3 | Limits | Seen: a large transaction takes a daemon 13 to 16 times the instructions at [ten times the size](../request-scaling.md#instruction-counts), and a node more once it is indexed |
| 3 | Restore | Seen: `restore --stalled-shards` [takes 101 s](../bugs/shard-restore-recreates-groups-serially.md) for 1,000 shards |
| 3 | Speed | Seen: the first wave of `storm-overload` has a reconnect p99 of 1.1 to 1.3 s, against 0.74 s in one run of 0.4.0. It is not traced |

Most of the bugs that the journal had recorded for 0.4.0 from reading alone have been neither reproduced nor given a test.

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
