# A device's disk syncs

**Problem.** A sync takes 0.1 ms on the development machine and milliseconds on a phone, so the count decides a write's time.
`strace -y` of 0.3.0 showed which file each one was for.

| Operation | Before | After | Target |
|---|---|---|---|
| Put in an open store | 3 | 2 | 2 |
| `put` command | 10 | 7 | 5 |
| `get` command | 1 | 0 | 0 |
| Escrow action, until its effect | 7 | 3 | 4 |
| Gated action, until its effect | 8 | 6 | 6 |
| Gated action without an effect, until the call returns | 15 | 8 | 6 |

## What each change gains alone

| Change | Gain |
|---|---|
| An end marker in the WAL replaces the sync of `store.commit`, except at a WAL's first commit | 1 of each commit's 3 |
| The open skips the sync of the lock file if the copy, which is written after that sync, has the same record | 1 per open |
| No sync of the header of an empty WAL, and none of a synced WAL before its checkpoint | 1 per new WAL, 1 per checkpoint |
| The mark of an unguarded debit is retired in the lock file, unsynced, and the outcome's commit deletes it | One commit before each escrow effect |
| A reply without a permit shares the step of a small log that follows it | One commit per gated action |
| The download count shares the guard's write of its state | 1 per gated action |

## The third sync

It showed a truncated WAL after a power loss and the removal of the lock file.

| Option | Result |
|---|---|
| Report a possible loss whenever the lock file is missing | Removing a "stale" lock file after a crash would take an intact store offline |
| Sync the two records in turn | Misses the loss of exactly the last commit |
| `sync_file_range` on the copy, and one cache flush for both | Not durable on a file system that copies on write |
| A marker after the last frame, in the WAL's own sync | Chosen. Truncation, zeros and a flipped bit all leave no marker after the last valid commit |

Two cases changed, and both need a lost lock file. A kill during a commit has overwritten the marker, so the store reports a
possible loss where it used to open. And after a power loss, a WAL that was replaced by an exact older copy of itself passes, as a
restore of the whole directory always has.

## Not built

- **A close without a checkpoint** would make a `put` command 3 or 4 syncs. Every open would then read the WAL twice, and
  `store.sqlite` of a closed store would lack its last writes, which breaks a backup of that file.
- **One transaction for a download and the actions' step** would make a gated action 6. A large download would hold the actions' lock.
- **Deleting the debit's mark after the effect has started.** A kill during the effect would sometimes leave the mark, and a missing
  guard then needs `accept_loss`. The unsynced hash leaves it only after a power loss.
