# `contested` has a cause, and a watch waits for every device

**Problem.** Release 0.3.0 reconstructed lost logs to decide `contested` exactly after a restore. Each fix left another history
in which the flag was missed or set needlessly: two restores, a repair, a store without its guard. A watch also ended after 7
days, so the rule of a device that had been offline for longer left the flag false.

**Decision.** A `read_position` is compared only within the log that its author had read. Otherwise the flag is set with the
cause `unverifiable`. Two exact cases stay, because they are the common ones after a restore: a commit that the restore kept, and
a write that the lost log had already compared. Eleven tests of lost logs changed from no flag to `unverifiable`, and none the other way.

## When a watch ends

| Option | Result |
|---|---|
| `unverifiable` after 7 days if a device has not synchronized | One unused tablet flags every commit of its household |
| The `\0sync/` times | Only the command line writes them, by the device's clock, and they name no position |
| Every device records its cursor at each sync | One more write in every reconnect |
| **A watcher asks, and each device records its cursor once** | No write without watches. With them, one per device in 3 to 7 days |

A device records its cursor only while all its writes have positions. Otherwise the record and a concurrent write can share a
round, and the watch can end before that write is compared. Watches are bounded by 30 days and 4,096 later ones together. The count
alone would evict the watches of a busy service whose devices all sync.

## A store that has lost a commit's reads

Storing the reads in the log failed earlier: an action with 500 reads took 20.5 KB in place of 71 bytes, and exhausted the quota.
Flagging each such commit at once would flag those that nothing contests. So the store watches every key for it, and the record
says whether the action had reads at all.

## A wrong guess

The reupload that a repair starts for unsent writes with lost read positions seemed to serve only `contested`. It also keeps a lost
purge from flagging those writes, so it stays.

## The other store of a copied device

Any store of a device answers for it, so a second store that stays offline for over 7 days can upload a write that no watch sees.
This is still open, with a script. Waiting for each holder was rejected: after an ordinary move to a new phone the earlier holder never
returns, so every commit of a busy household would end `unverifiable`. The design that remains is to flag, at the late upload, every commit
with reads that follows the uploader's cursor. It needs a search of the records both on devices and at the authority, and is not built.
