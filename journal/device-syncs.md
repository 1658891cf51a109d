# A device's disk syncs

**Problem.** A sync takes 0.1 ms on the development machine and milliseconds on a phone, so the count decides a write's time.
`strace -y` of 0.3.0 showed which file each one was for.

| Operation | Before | After | Target |
|---|---|---|---|
| Put in an open store | 3 | 3 | 2 |
| `put` command | 10 | 7 | 5 |
| `get` command | 1 | 0 | 0 |
| Escrow action, until its effect | 7 | 4 | 4 |
| Gated action, until its effect | 8 | 8 | 6 |
| Gated action without an effect, until the call returns | 15 | 8 | 6 |

## What each change gains alone

| Change | Gain |
|---|---|
| The open skips the sync of the lock file if the copy, which is written after that sync, has the same record | 1 per open |
| No sync of the header of an empty WAL, and none of a synced WAL before its checkpoint | 1 per new WAL, 1 per checkpoint |
| The mark of an unguarded debit is retired in the lock file, unsynced, and the outcome's commit deletes it | One commit before each escrow effect |
| A reply without a permit shares the step of a small log that follows it | One commit per gated action |
| That reply and log share one transaction with the actions' step | One more commit per gated action |
| The download count shares the guard's write of its state | 1 per gated action |

## The third sync

The sync of `store.commit` shows a truncated WAL after a power loss and the loss of the lock file. It stays.

| Option | Result |
|---|---|
| Report a possible loss whenever the lock file is missing | Removing a "stale" lock file after a crash would take an intact store offline |
| Sync the two records in turn | Misses the loss of exactly the last commit |
| `sync_file_range` on the copy, and one cache flush for both | Not durable on a file system that copies on write |
| A marker after the last frame, in the WAL's own sync | Built in c5ffd6cb, and removed. It showed truncation, zeros and a flipped bit, but not an older WAL |

With the marker a put took 2 syncs, an escrow action 3, and a gated one 6 and 8. But after a power loss, with the lock file missing or old and an
older WAL, the store lost confirmed writes silently in 6 of 6 runs, and with the third sync it reported all 6. Two synced files
cannot show that both were reverted. A kill during a commit also overwrote the marker, so an intact store without its lock file reported a loss.

## Not built

- **A close without a checkpoint** would make a `put` command 3 or 4 syncs. Every open would then read the WAL twice, and
  `store.sqlite` of a closed store would lack its last writes, which breaks a backup of that file.
- **One transaction for any download and the actions' step.** A large one would hold the actions' lock, so only a live push of up to 16 KiB shares it.
- **Deleting the debit's mark after the effect has started.** A kill during the effect would sometimes leave the mark, and a missing
  guard then needs `accept_loss`. The unsynced hash leaves it only after a power loss.

## The device's CPU time

Release builds on a 32-core VM at a load average of 50 to 170, one or two runs each. No idle machine was free.

| Case | Before | After | Plain SQLite | Change |
|---|---|---|---|---|
| Python `get` of a cached item, µs | 44, 39 | 16, 18 | | Direct versions of three generated functions |
| Python `get` of a random item of 200,000, µs | 236, 216 | 202, 197 | 13 | The same. The rest is the read and decompression of a 64 KiB record |
| Python, 50 MB in transactions, CPU s | 10.2 | 4.5 | 0.93 | The writes cross as MessagePack |
| Python `import_file` of 50 MB, CPU s | | 3.8 | 0.93 | New. Its profile is flat: two index lookups, a policy check and an insert for each item |
| Submitting 8,000 held actions, as a multiple of 800 | 13.8 | 12.7 | | An entry has a hash of its id and a mask of its keys |
| Draining them | 15.7 | 13.0 | | The same |

Each step still visits every entry, of which there are at most 10,000. A catch-up took 231,000 to 238,000 writes a second, with a flat profile, and was not changed.

An MCP `recall` without a daemon is mostly the open of the store, which has lost its sync. Keeping the store open between calls was rejected: a library
handle in another process would fail with `Locked`, and a short linger would help only a benchmark, because a model's calls are seconds apart.
