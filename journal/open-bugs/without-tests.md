# Open bugs without a test

They are model-labelled, and were found while the bugs of 0.4.0 were fixed. Each comes from reading the code unless it
says "seen". The README's known issues have those with a test.

| Rank | Area | Bug |
|---|---|---|
| 1 | Restore | A restore from an outdated cluster directory accepts a device issuer that 0.4.0 has replaced |
| 1 | Actions | A store that is restored from before a private scope's creation forgets that scope's request ids once it is deleted and created again |
| 1 | Actions | A write with an older, unexpired JWT records a demoted member's former role again |
| 1 | Writes | Damage or a power loss can drop rows of `command-reads.sqlite`, and a later command then overwrites an unseen version. The file's unsalted hashes of keys outlast an erasure |
| 1 | Erasure | After a restore that only a damaged store reports, an erased value can return if all its author's writes under the prefix were compacted and 256 processes wrote later |
| 2 | Erasure | A new device gets a deleted value from a peer that has learned of its enrollment from a third device |
| 2 | Erasure | Seen: disks that an erasure of 0.4.0 had filled recovered with 285 MiB free. With 90 MiB the erasure had not ended after 100 s |
| 2 | Actions | Seen in 1 of 20 checked runs under faults, with a cloud restore and three store restores: a concurrent put did not contest three commits of another device. It is not traced, and may be a regression |
| 2 | Writes | A report's `writes` conflict with the `writes_on_success` of the same key. So does a write ahead of the download of its caller's action during a restore hold |
| 3 | Console | "Set it" takes 30 s to fail offline. An allowance above its parent's free money is not explained. A removed device shows its id, minor units and a wait that never ends |

## Leads

- `http-token` can free money by reporting a lower `charged`.
- A budget's change during a restore hold may escape an approval rule that only an awaited store has.
- A purged tombstone may hide a change from a dependent action.
- Seen once: the service's `action/status` answered 404 for a committed action of a deleted scope.
- Seen once: after `bootstrap --without-restore`, and a household's creation, write and deletion, `restore --household` returned the earlier log with no gap.
- Seen: a lengthened webhook lease stays recorded after the store has recovered, and prolongs a restore.
- Seen: after upgrades from 0.2.0 under faults, three checked runs had superseded or missing values. In two they all preceded the upgrade; the third is not traced.
- `revoke-node --force` does not wait for partitioned shards, and `compute_min_map_versions` trusts a stale replica's voters.
- `cluster status` ignores the archive's failures.
- Restores may ignore the reserves of bytes and inodes. A deletion needs room in the WAL.
- Seen: `http-token` can remove another owner's only device, and nodes answer CORS preflights with 401.
- The store's format is still version 3, although records have trailers that 0.4.0 ignores. Nothing keeps 0.4.0 from writing to an upgraded store.
