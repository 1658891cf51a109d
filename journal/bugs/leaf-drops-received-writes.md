# A leaf dropped the last copy of a value, an enrollment or a removal

**Found by** simulator seeds 7321017 and 2700001185, and a model developer who ran two documented limits (K4, K126).

**Symptom.** After a restore without the archive, a confirmed write of the cloud service was lost although a leaf showed it. The hold did not
await a device that only a leaf knew of, so its idempotency key committed twice. A removed device worked again.

**Cause.** A leaf's report had only its own writes, and its reload discarded the rest.

**Fix.** The report also has the live writes of authors without a store. Device records take effect at once, so the hold and the other leaves
wait for a revealed device. A value returns as a copy with the record of its original, unless another leaf has seen it superseded. A late
report retires the copy.

**Rejected.** The original versions: the gaps in the actor's sequences would make a late report's writes duplicates.

**Siblings.** Signed-in members, deletes, a second leaf with a newer value, and a full replica that reports after an override. A leaf's own
name returns too (K6).

**Remains.** Each has a test that is expected to fail.

| Case | Why |
|---|---|
| No other store knows of the enrollment (K4) | Nothing that the cloud can reach shows that the device exists |
| The write of a lost device (K126, seed 2700002641) | Its author may return with the rest of the transaction. The merge cannot tell such a write from a relayed one without a change of the report's format |
| A leaf's delete whose tombstone was purged (seed 7321313) | The report lists the superseded version without its key, and cannot show that no successor exists |

A damaged leaf returns only its own writes. A removal that a leaf reports does not flag the writes that the hold has already accepted.

**Tests.** `restore_rules/leaves/received_writes.rs`.

**Cost.** A report is larger. Of a transaction of the service, only the subscribed keys return.
