# A leaf dropped the last copy of a value, an enrollment or a removal

**Found by** simulator seeds 7321017 and 2700001185, and a model developer who ran two documented limits (K4, K126).

**Symptom.** After a restore without the archive, a confirmed write of the cloud service was lost although a leaf showed it. The hold did not
await a device that only a leaf knew of, so its idempotency key committed twice. A removed device worked again.

**Cause.** A leaf's report had only its own writes, and its reload discarded the rest.

**Fix, in part.** The report also has the live device records. They take effect at once, so the hold and the other leaves wait for a revealed
device. A leaf's own name returns too (K6).

**Undone.** Commit 8bffc86b also returned the values of the cloud service and of signed-in members, as copies. That
[brought back erased values](leaf-report-revives-erased-value.md), so they are lost again, as in 0.4.0.

**Rejected.** The original versions: the gaps in the actor's sequences would make a late report's writes duplicates.

**Remains.** Each has a test that is expected to fail.

| Case | Why |
|---|---|
| A put or a delete of the cloud service or of a signed-in member | See "Undone" |
| No other store knows of the enrollment (K4) | Nothing that the cloud can reach shows that the device exists |
| The write of a lost device (K126, seed 2700002641) | Its author may return with the rest of the transaction. The merge cannot tell such a write from a relayed one without a change of the report's format |
| A leaf's delete whose tombstone was purged (seed 7321313) | The report lists the superseded version without its key, and cannot show that no successor exists |

A damaged leaf returns only its own writes. A removal that a leaf reports does not flag the writes that the hold has already accepted.

**Tests.** `restore_rules/leaves/received_writes.rs`.

**Cost.** A report is larger by the device records.
