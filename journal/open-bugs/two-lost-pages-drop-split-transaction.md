# Two lost pages drop a transaction that fd4c218 split

This remains of [a fix](../bugs/rebuild-at-upgrade-drops-intact-write.md). A model developer reproduced it with separate processes.

- **Symptom.** Before the upgrade, a store loses the page of its state and an empty table's page. Its repair drops an intact unsent write,
  and reports it as lost. With only the state lost, the write survives.
- **Cause.** fd4c218 deleted the positioned rows of a merged transaction, and such a gap looks like a destroyed row. Without the state,
  `restore_boundaries` trusts the pending table and its index only if a single page is damaged.
- **Other inputs.** The loss of the actor table and that page kept the script's write. By the code it drops others, as does an incomplete rebuild by fd4c218.
- **Not tried.** Proving from the intact pages of the pending table that it is complete.
