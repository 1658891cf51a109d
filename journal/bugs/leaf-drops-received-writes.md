# A leaf dropped the last copy of a value, a delete, an enrollment or a removal

**Found by** simulator seeds 7321017, 7321313 and 2700001185, and a model developer who ran two documented limits (K4, K94, K126).

**Symptom.** After a restore without the archive, a confirmed write of the cloud service or of a lost device was lost although a leaf showed it.
A value returned whose delete or erasure only a leaf had seen. The hold did not await a device that only a leaf knew of, and a removed device
worked again.

**Cause.** A leaf's report had only its own writes, and its reload discarded the rest.

**Fix.** The report has every live write of the subscription after the fork, the device records, and the records of erasures and copies. One
rule decides, in any order of the reports: *a write is live if some report has it live, and no store has seen it superseded or erased.*

| Part | Where |
|---|---|
| A write whose predecessors the log lacks returns as a copy, with a record of its original | `select_writes` |
| The merge retires what an intact leaf lists as superseded, and what a reported erasure covers. An item without a successor gets a tombstone | `LeafScan` |
| A listed write that arrives later is retired at once | `OverwrittenWrites` |
| A copy and its original are one write: the original replaces a live copy, and whatever supersedes one supersedes the other | `copied.rs`, `ReportMerge` |

**Failed attempt.** Commit 8bffc86b had the copies without the other three parts, and
[brought back erased values](leaf-report-revives-erased-value.md).

**Rejected.** The original versions, with the gaps listed as skipped writes. A full replica's late report would then return as copies as a
whole, with its decisions.

**Siblings.** Repairs' copies follow the last rule too. A relayed write without its predecessor is copied as well, because the leaf lists what it
replaces. `leaf-overwrite-conflicts-after-override` had the same cause.

**Remains.**

- [An enrollment that no store knows of](../limits/unknown-enrollment.md).
- A damaged leaf returns only its own writes.
- A put that reached the restored log before a leaf reported an erasure of its key is not flagged.
- A removal that a leaf reports does not flag the writes that the hold has already accepted.

**Tests.** `restore_rules/leaves/received_writes.rs`. `late_reports_give_the_last_state_in_any_order` runs 108 combinations.

**Cost.** A report can be as large as the subscription. Each copy adds a system item and an actor to every replica. Each merge of leaves scans the
log. An upload checks two more cached flags. After an override, [a returned write may lack its dependencies](../limits/dependency-after-override.md).
