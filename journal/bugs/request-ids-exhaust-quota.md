# The request ids of overwrites used up the quota and stopped the gate

**Found by** a model tester of the cloud service.

**Symptom.** After 27,000 overwrites with a `request_id`, under a quota of 1 MiB, overwrites, deletes and new actions got 507. The error advised deletes, which freed nothing.

**Cause.** A receipt took 82 bytes for 90 days, and had the same limit as the gate's records.

**Fix.**
- Receipts of writes are summarized at any age once half of the quota may be in use and they take a sixteenth of it. Their keys are uniform hashes, so 128 of them estimate that.
  The pass takes a round after every 256 writes, so a busy household cannot starve it. The script's 30,400 ids now take 569 KB, 19 bytes each.
- A write's request id stops at 1.5 times the quota (`Limit::RequestId`), below the gate's limits. Its error names the id, and two remedies that work.
- The id of a transaction that only deletes, and removes a value, passes every limit. The live values bound those.

**Siblings.** A daemon applies the same limit (`StoreTransaction::save_once`), and an upload of deletes has the same exemption. A refused request starts the pass too.
The receipts of reports, groups and `writes_on_success` are not summarized early.

**Remains.** An id deduplicates at any time, so it needs space for good: about 80 million fill the default quota's limit. A delete of an absent key is refused there, with its id.

**Test.** `request_ids_are_summarized_early_and_still_deduplicate`, `request_ids_leave_room_for_the_gate_and_block_no_delete`.

**Cost.** Between 1.5 and 2.125 times the quota an overwrite with an id is now refused, unless it shrinks its item by as much. During a pass, requests wait for one round in 256 writes.
