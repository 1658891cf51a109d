# Leads

Suspected bugs with no script, model-labelled. Each comes from reading the code unless it says otherwise. The README has the
known issues, and `../bugs/` the limits of each fix.

## Cluster and nodes
- Indexing and a list hold all of a household's unindexed keys in memory. Under CPU load those [exceeded a tail's 8 MiB](../bugs/export-keeps-keys-in-memory.md) several times over (seen with keys of 1,000 bytes).
- Once a cluster stayed unhealthy for 60 s after a node's pause during `move-archive`. In 174 moves between directories under load, with pauses of 0.4 to 16 s, it was healthy within 0.3 s of their end.

## Backup and restore
- One run of five lacked a new shard's backup after 8 s. In 40 later additions to a directory, each had one within 0.1 s of the command.
- Seen, not traced: one export under S3 faults omitted a delete, and [two causes that fit](../bugs/export-trusts-deposed-leader.md) are fixed.

## Remainders of fixes
- The daemon's `action/changes` returns every changed action in one response.
- A household that is being erased takes no input, so its sessions' uploads stay charged against `admission.max_bulk_bytes` until the erasure ends.
- A forbidden put that arrives after an owner's concurrent write gets a needless delete marker. The item is in conflict in any case.
- A lost policy's flag [can outlast](../bugs/flag-outlasts-late-relaxation.md) the report of its relaxation after a reported purge, or on a key with another forbidden write.
- An fd4c218 relay still [withholds the value](../bugs/fd4c218-relay-drops-replaced-value.md) that a forbidden write replaced, if an earlier release saved that write.
- If damage hides which puts were live, a repaired store's report [keeps a repeated put](../bugs/repaired-report-drops-repetition.md) as a conflict.
- An unsent write that follows a destroyed one [sets `contested` needlessly](../bugs/write-after-destroyed-one-contests-seen-commit.md) if its key is not among the last 2,048.
- Two shard restores at once, on two sides of a partition, [restore two groups](../bugs/paused-metadata-voter-fences-repeated-restore.md). With an archive only the later one confirmed service writes and sent webhooks, on the real programs. The earlier one still served stale reads.
- A repeated delete that first arrives in a repair, of a version that was superseded twice, can set `contested` needlessly.

## Seen in the simulator
A change can shift a seed's schedule. The [journal](../simulator.md#the-first-seeds-of-040) has the runs.
- `contested` missed a write of a copied device in seed 2000020173, which no longer reproduces it. The fix for seed 45 may cover it.
- The checker may report a copy that sends an offline action, if a peer had repaired its original without a loss. A history has no event for that repair.

## Missing tests
- Not tried on the real programs: Kotlin and Swift under faults.
- The testers' record checks lack RAF-5, RAF-8, BAK-2, BAK-8, STO-6, STO-7, CLI-11 and CLI-21 to CLI-23, and cover others only in part. ACT-17 was inconclusive: the stale effect did not run, but had no outcome after `sync --exec`.
- The simulator's kind `policy` has no overrides, removals, damaged stores or overwrites.
- `../seeded-restore-bugs.patch` was not refreshed for today's code. The checks of copies, grants and pending effects were seeded by hand.
- The backup model test drives the library, not the commands.
- `../replaced-tests/0.5.0-audit.md` and `../replaced-tests.md` list the checks that are not yet as strict as they should be.
