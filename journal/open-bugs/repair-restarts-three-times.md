# A repair needs a second reupload for one restore

**Found by** simulator seed 1200012577 on 4d2b973e. **Script:** `simulator/repair-restarts-three-times.py`.

**How it shows.** The repair of store 0 ends its sessions three times in generation 4, and the limit is two. The run stops there, so
its final state is unchecked.

| Time | Step |
|---|---|
| 11.304 s | Another store has returned a delete of `note/9`, which this store's former log no longer had live. `compare_item` keeps it, because the plan has no other write of that key. The reupload includes the store's unsent put of `note/9` all the same |
| 11.884 s | The store downloads again, because its reupload has passed damaged writes |
| 12.284 s | The item has the delete and the put. The new plan retires the delete, which takes another reupload |

**Cause.** `advance_repair` adds the unsent writes to a reupload if `may_lack_rewound_writes() || has_lost_reads`. `read_lost_log`
counts them in `unsent_keys` only for the first condition, and here only the second holds. It is a remainder of
[an earlier bug](../bugs/repair-reuploads-twice.md).

**Possible fix, not attempted.** Compute `has_lost_reads` before the items are compared, and use one condition in both places. That
changes which versions a repair retires, so it needs a directed test and a run of many seeds.
