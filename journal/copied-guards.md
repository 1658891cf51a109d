# Telling a restored guard from the real one

**Problem.** Restoring a tar of the home directory rolled back store and guard together. One request id ran twice, and 120.00
was spent against a limit of 100.00. The docs said to exclude the directory from backups, which is no fix.

| Option | Result |
|---|---|
| Record the inode | ext4 gives an unlinked file's number to the next file, as `tar x` does. FAT assigns numbers at each mount |
| Record the birth time | Chosen, with the inode where there is none and on Apple's systems, where a copy can preserve it. Alone it misses `cp -a` and `rsync --inplace`, which write into the existing file |
| Record the change time | It sees those, but also `chown -R` and SELinux labels at a container's start, and `cp -al`. Each would strand a share |
| Replace the file at each write | A second disk sync for each spend |
| Rename the file before each write, with no sync | Chosen. The name in a backup no longer exists, so any restore creates a new file |

The rename gained more than was expected: a restore over the directory leaves the real guard beside the old one, so the store
counts as merely restored, keeps its share and repeats nothing. The first design only detected the case, with a second file.

**Remains.** A snapshot of the file system keeps every attribute. Later fixes cover [a guard of 0.3.0](bugs/copied-old-guard-spends-twice.md)
and [a power loss](bugs/power-loss-hides-restore-in-place.md), for which the rename now has a sync.

## Releases and transfers

With the order store, guard, a crash followed by a sync without the guard uploaded a debit that a restore then undid: 2,000 was spent of 1,000.

| Option | Result |
|---|---|
| Advance the guard first | After a plain kill the store counted as restored |
| Compute the debit in a transaction that is rolled back | Built and undone: each rollback makes the store take a new actor |
| A local intent, the guard, then the counters | Chosen. Still three disk syncs for a transfer; a gated spend that brings its release has two more |

A spend keeps the order store, guard, because its intent would have to replay the action's writes after other writes.

## An interrupted spend whose guard is missing

A process died between the store's commit of a spend and the guard's write. The store synchronized as a new holder while the guard was
unmounted, and was then restored. Store and guard agreed, so 120 was spent of a limit of 100.

| Option | Result |
|---|---|
| Intent, guard, store, as for a transfer | The guard needs the commit's counters before its transaction, and a rollback makes the store take a new actor |
| Mark the guard before the store's commit | A plain kill would suspend offline spending until the next sync |
| Refuse the interrupted action afterwards | Its writes are already in the log |
| Refuse to synchronize until the guard returns | Chosen, with `accept_loss` as the waiver |

The store already marked each spend until the guard had it, but a new holder or a repair deleted that marker. They now keep it, so a spend has
no further disk sync, and a store that moves after a completed spend needs no waiver. `tests/actions/missing_guards.rs` has the cases.

A repair whose marker may be destroyed [waits too](bugs/destroyed-marker-uploads-unguarded-spend.md).
