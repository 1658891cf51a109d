# A removed device's report applied if it was uploaded together with its action

**Found by.** A model tester of the core.

**Symptom.** An offline hub committed an escrow spend of 800. A removed owner reported it as `failed` and synchronized with the
hub. After the hub's upload the cloud refunded it. A removed device could also report an overcharge on its own unsent action.

**Cause.** The authority reverted a report to the record that the log had before the batch, and skipped it if there was none.
The same revert dropped an allowed report that preceded the removed device's in the batch.

**Fix.** The revert starts from the record after the batch's allowed writes. If an upload has omitted every earlier version, it
starts from the reported record without its outcome, result and reported charge.

**Test.** The last four tests of `restore_rules::reports::removed_devices`. The first three of them failed without the fix.

**Cost.** In a household with a removed device, each uploaded record is decoded once more. If every earlier version was omitted,
an effect's outcome becomes `unknown` unless the record shows that the executor stated it. An owner can report it again.
