# Audit of restores, damaged nodes and procedures

This review is model-labelled. Its reviewer had written none of the code.

## Method

A driver outside the repository runs real clusters on loopback through the CLI and both HTTPS APIs, with default
settings except for two worker threads, clock offsets and the scaled limits named below. Devices put chained keys, spend
shares offline, and submit gated actions with shared idempotency keys and with stale reads. The cloud service puts,
submits and repeats. The driver records every answer, handler run and webhook, and checks the record with its own rules:

| Promise | Check |
|---|---|
| P1 | Each saved write has one version on every device, in the cloud and on a new device. A service write that is older than 5 s at a loss exists before its retry |
| P2 | No list, on a device or in the cloud, has a chained key without its predecessor or lacks an own write |
| P3 | One effect and one commit for each idempotency key, no commit of a stale read, and no decision that changes |
| P4 | Effects stay within each limit, and `spent` equals the commits |
| P5, P6 | Reads and writes succeed offline. Each action is decided, and each refusal has a cause in the record |

With the restore hold overridden, the same check reports repeated effects and an overspent budget.

| Scenario | Events |
|---|---|
| Repeated restores | Later and removed devices, two archive outages, a restore during a hold, a node killed during a restore, an older backup |
| Sole witnesses | Only a copied store, or only a later device, knows of a commit. Three restores |
| Shards | 48 shards on six nodes. One disk is emptied, and another returns after an interrupted shard restore |
| Old cluster | A drill, then a take-over on new addresses while devices use both clusters |
| Upgrade | Disks, stores with held actions, tokens and shares, guards and a backup, all written by 0.1.0 |
| Node damage | Flipped bits in every household file and in the WAL, also beside an empty disk. Wrong clocks. 1,024 descriptors |
| Slow snapshot | 400 kB/s and 64 KiB of retained log, under steady writes |
| Node changes | Removal and an immediate restart of all, rotations beside a dead node, a move, the exit codes of a stalled cluster |
| Backup damage | Foreign files, deleted data objects and segments, an export as of a time, a deleted household |
| Last webhooks | One cloud effect at a time, so that no later commit restarts a dispatcher |

A run of all scenarios takes about a minute on an 8-core VM. Seven such runs, on four commits, had one finding that was
fixed, one that is open, and two errors in the driver. Two scenarios also passed against SeaweedFS.

## Findings

| Found by | Fault | Fix |
|---|---|---|
| A random failure of a server test | **Three emptied voters created their shard again before they had fetched the cluster map.** It served no household and was not stalled, so `backup --keep 1` superseded its last backup | A node trusts the initial map only after every peer has shown that it has no later one. A backup refuses a shard that lacks a household of its last backup |
| The authors | One stalled shard blocked each external id that hashed to it | A majority of 15 directories decides |
| The driver | A new household was placed on a stalled shard whose former leader was still known, and its external id then stayed there | The shard must answer a request |
| Reading | A deletion released the external id first, so its interruption could give the id a second household | It releases afterwards |
| Reading | A shard restore did not register the external ids that its directory had lost | It does, as a whole restore does |
| The authors | Status was healthy during an unfinished restore | It exits 1. `cluster up` still resumes such a cluster |
| The authors | A drill from the live location fenced production | A ping, and `--take-over` |
| Reading | A replaced cluster's shard restore fenced its successor. Its whole restore kept its own older households, which the next backup made the newest | Both are refused |
| The authors | Missing newest segments were not detected | Each stream records its length |
| Reading | A backup after that loss was not restorable once the stream had continued | The same record |

The faults found by reading were fixed without a reproduction on the old code. The two that concern a release and a
lost directory have no test that fails without their fix.

New shards whose initial voter died needed no change: `restore --stalled-shards` starts them.

## Options

| Question | Chosen | Rejected on paper |
|---|---|---|
| An external id beside a stalled shard | Write-once registers in 15 shards. A creation costs 15 reads and 15 small writes | A fallback directory, or the surviving replica: neither intersects a registration that only the lost replicas had |
| Ids that 0.1.0 registered once | The leader of shard 0 copies them in the background, and then sets one record of the cluster map. Until then a creation needs the first directory's reply | One copy until a restore, which was the first answer. It assumed that a migration needs a marker for each shard, but the cluster map is readable while any shard is stalled |
| Whether the owner is running | The restore writes an object, and the owner deletes it. That costs one read a second and 3 s for each restore | A heartbeat writes while idle. The old nodes' addresses may be the new nodes' own, or unreachable |
| The archive's end | A lower bound, written when idle and after 16 segments | A record for each segment doubles the writes. No record in the location survives a rollback of the whole location |

A wrong guess: a probe that times out comes from a leader that is only slow. With that rule, 1 of 40 creations went to a
stalled shard.

## Changed and removed tests

| Test | Verdict |
|---|---|
| The backup crate's tests | Three checks had no successor: a superseded backup, a base from another log, and a restore from an older backup. They are now `a_backup_neither_follows_a_concurrent_one_nor_extends_another_log` and `an_older_backup_and_the_archive_replace_a_damaged_newest_backup` |
| The server's backup tests now stop the archive | As strict: without that they would lose nothing |
| `restored_cloud_holds_the_gate_until_every_device_has_uploaded` refuses 401, not 201 | As strict: it refuses 201 too, once the share has been reported |
| Holds that end one sync earlier, the clock tests, and the exit code of a stalled status | They follow the new design, and are as strict |
| The storage model skips an append from before a deletion | Accepted, by argument: an authority has one append in flight |
| The checker exempts a replaced cluster's decisions, the keys of copied stores, and service writes during a hold | The first two concern new kinds of events, and the third follows the design. The rule for a lost duplicate became stricter, and removals are new |
| The default `peer_timeout_ms` and `slow_sync_ms`, and `read_share` | Restored. One test keeps a long timeout, so that only a handover can pass it |

## Left open

- **One committed webhook had no start record after 45 s**, on a healthy leader that logged nothing. It was committed a
  second after a pause of that leader and the move of a follower. About 3,000 further effects did not repeat it, and
  reading found no cause. A later commit with a webhook in that household, or a leader change, would list it again.
- Only the leader of shard 0 answers a ping.
- The driver has no peer synchronization and no certificate renewal under a wrong clock.

# Second audit, after the stored placement

This review is model-labelled too. Its reviewer had written none of the code, and wrote a new driver with the method above.

## What the driver adds

Each device also overwrites two shared keys with the token of its read, so the final conflicts are known exactly. Against
release 0.1.0 the same checks report the repeated payment, the thief's commit, the endless hold, the repeated webhook, the
returned household and the moved period.

| Scenario | Events, under load |
|---|---|
| Random order | Six nodes and 14 faults: kills, a pause, an empty disk, flipped household files and WAL, added and removed nodes, a wrong clock, a backup, a rolling restart, preferred leaders, a shard restore, and a whole restore on new addresses |
| Membership | A later device and removed owners, from the archive and from a backup alone. The service's retries, and a deleted household |
| Backups | Foreign files, lost data objects, manifests and segments, a second cluster, a moved archive, an export as of a time |
| Gaps and outages | `--allow-gaps`, an override with a late report, dormant stores, an unreachable or rolled-back location, an old disk, a take-over |
| Lost quorums | A removal and an immediate restart. Two of six disks, in a new cluster, a grown one and one with a replaced node |
| Procedures | Damage to an idle household, wrong clocks with a renewal, 1,024 descriptors, a slow snapshot, rotations, moves and exit codes |
| Upgrade | Six nodes and 16 stores of 0.1.0, through about 80 replica moves and a kill, and then a restore. A backup of 0.1.0 |

## Findings

| Found by | Fault | Result |
|---|---|---|
| The driver | In a cluster that had grown to six nodes, two lost disks failed a quarter of the creations with an external id | Fixed in the [placement](placement.md#small-clusters-with-other-ids-or-histories) |
| Seed 6,969 | A checkpoint failed on a removed catalog. By reading, it also appended to a truncated one | It writes a whole catalog |
| Reading | `prefer-leaders` had no test under load, beside a dead node or interrupted | It has one |
| The driver | **A store with one damaged page drops its intact writes that a restored cloud has lost**: all 12, in 12 of 12 stores. `verify` predicts no loss, and `sync` warns of "at least 0" and exits 0 | Open. It is documented as part of the second limit of a restore, and the simulator omits the combination |

Errors of the driver: it took `not_run` after a command's timeout for a fault, and ten runs listened in the ephemeral port range.

## Relaxed checks

| Check | Verdict |
|---|---|
| The eleven of [the checker's review](checker.md#review-of-eleven-relaxations) | Accepted from the table. Only the code of the lost logs and the holds was read again |
| A repair may lose what it reports | **Too loose.** It excused a write that a completed sync had uploaded, and a relayed write on its author's store. Any earlier restore made every write count as unsent. All three are narrowed, with tests |
| A decision of an awaited submitter is waived after an override | **Too loose.** It is now waived only if the hold's log lacked it, its idempotency key or its writes. The inference behind it was right: 6 decisions in 12,000 seeds were known without their key |
| A decision whose writes were applied again is waived | Wider than needed: it also exempted the budget and the key. [Narrowed since](bugs/simulator-seeds-of-restores-and-damage.md) |
| The simulator's repair may lose an action if it reports any loss | Wider than needed: it did not compare the names of the lost records. Narrowed too |
| The simulator's procedures | As strict as promised. The failed node stays down until no shard is stalled |
| An added node may move replicas between others | Accepted: the total stays within twice its share, and the idle traffic's bound is stricter. The test now also requires that the node receives its share |
| Cancellations are compared without their detail | Accepted: the state and the reason are the decision |

## The archive's cost

One earlier pair of `storm.toml` at scale 0.25 had a reconnect p99 of 200 ms with the archive and 90 ms without. That run had 0.6
cores of steal time. Three alternating pairs did not repeat it, and [Measurements](measurements.md#with-the-archive) now has
them. Server CPU was 11% higher, 7% lower and 32% higher with the archive, and a server's peak memory 115 MB against 87.
