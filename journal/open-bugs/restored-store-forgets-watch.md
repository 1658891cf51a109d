# A store that is restored without its guard does not watch a commit that is not resubmitted

A store that is restored from before a commit has lost the action's reads, unless [its guard has them](../bugs/restored-store-forgets-watch.md). The record has only a hash of the content, so a later
concurrent write does not set `contested`. A resubmission brings the reads back, and [restores the watch](../bugs/restored-store-misses-contested.md).

**Failed attempt.** The gate and a local commit stored each commit's reads in a system item under `\0reads/`, which the summary pass
retired after about 90 days. Each confirmed sync rebuilt the missing watches from those. The script passed, but a model tester found two
regressions that are worse than the bug, so the fix was undone:

- The items exhausted the quota. An MCP session that had recalled 500 items stored 20.5 KB for each action, in place of 71 bytes. After
  100 actions, a household with 63 KB of items and a quota of 1.5 MB could save no put, and no user could delete the items.
- Over 16 KiB of keys were stored as their common prefix. After a restore, a write of a key that the action never read set `contested`.

Deleting an item after the watch's 7 days was rejected: its tombstone stays as long, and is about as large as the item of a few reads.
The attempt also missed commits from before a cloud restore, whose positions may be in the lost log, and those that fd4c218 decided.

**Not tried.** Keeping the exact reads in the cloud for 7 days, outside the household's items, which changes the format and the protocol.

**Rejected.** Storing only read sets of up to 512 bytes as items. An action would still take several times its share of the quota.
