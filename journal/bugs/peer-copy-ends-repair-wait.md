# A copy of a peer's store ended a repair's wait

- **Found by:** a model that fixed the device store.
- **Symptom:** a repair uploaded a write without the damaged one before it, which the original of the copied store still had.
- **Cause:** the record of a peer's copies and the request for a sync named a device, and any store of it answered.
- **Fix:** a peer's `Hello` names its holder. The store records which peer store delivered or received each pending write. A repair
  asks each such store that may have a write which it lacks, and only that holder answers.
- **Test:** `a_copy_of_a_store_that_has_the_damaged_write_does_not_end_the_wait`, for a recipient, an author and a relayed author.
- **Cost:** a store that is gone, or has lost both the write and its guard, keeps the repair waiting until its device is removed. An author
  that has lost the write must sync after the repair's first sync. A commit that receives a peer's pending writes also updates one document.
- **Later fixes:** [a damaged copy](damaged-copy-ends-repair-wait.md), and [a peer of an earlier release](fd4c218-peer-copy-ends-repair-wait.md).
