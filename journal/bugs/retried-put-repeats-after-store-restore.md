# A put that was retried on a restored store conflicted with itself

**Found by** a model tester of known issues.

**Symptom.** After the next sync, the item had the same value twice.

**Cause.** The restore had removed the receipt of the `request_id`, so the store saved the put again. The cloud dropped only the
cloud service's repetitions.

**Fix.** When an upload has a receipt that the log already has with the same content, the authority retires the repeated writes.
Refusing the retry instead would stop offline writes, and the device cannot detect every restore.

**Test.** `a_put_that_is_retried_on_a_restored_store_is_stored_once` failed before the fix.

**Cost and limits.** One item lookup for each uploaded receipt. A retry may return the second copy's versions. The copy stays as a
conflict if the first receipt is a summary or in the same batch, if it arrives in a reupload or in a full round, or if it
replaced a version while its original was already superseded.
