# `backup/repair-returns-value-deleted-in-hold`

Found by a model tester of recent fixes. Rank 2. **New in 96be7935.** 72a7d44c also exits 1, for the fixed bug (no flag at all), but does not return the deleted value.

**Promise.** docs/restore.md: a reported policy or removal flags the forbidden writes, "and the values that they replaced return beside them". DEV-1: damage never changes an upload.

**Trigger and result.** A restore loses a put and a policy (or a removal). Another store reports the put, an owner deletes it, and a member then writes the key.
The store with the policy repairs an unrelated page and reports. The item is then the forbidden write and the *deleted* value, under the owner's name. The owner's delete is gone.

**Cause.** `copy_replaced_values` (store/integrity/reported_rules.rs) looks only at the item's live versions. It does not check, as the authority's
`exclude_superseded_values` does, whether an allowed write superseded the lost put first. The copy then counts as an allowed version, so `flag_remaining_puts` adds no delete.

**Variants (run).** An owner overwrites instead: the stale value is a third version. A lost removal, an override, an owner's delete and then the removed device's delete: 72a7d44c leaves the item absent, and now the value returns.
