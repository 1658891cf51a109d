# A restored store does not watch a commit from before a cloud restore

The remainder of [restored-store-forgets-watch](../bugs/restored-store-forgets-watch.md). The recovery skips such a commit, because its
position may be in the lost log, and the table that translates positions was lost with the store.

**Not tried.** A commit that the cloud's backup had could be watched, if `take_rewind` did not take the lowered checked position for a new restore.

A commit that fd4c218 decided has no stored reads. Only a resubmission brings those back.
