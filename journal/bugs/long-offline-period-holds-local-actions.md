# Local actions stopped after 10,000 offline commits (K146)

**Found by** a model that read the documented limits.

**Symptom.** An offline hub with three `local` actions a minute held them with `queue_full` after 56 hours. After 5,000 refusals a submission was an error.

**Cause.** The rollback guard must list every decision that the cloud may lack, and a slot of its file has 256 KiB.

**Fix.** Beyond 19,000 entries the file guard moves the older ones to immutable segments, two copies each, and the slot lists their hashes. It then has room for 1,000,000
commits with their spends and request tags, and 500,000 refusals. A guard of a platform keeps the former limits, unless it declares others.

| Rejected | Why |
|---|---|
| A larger slot | Each commit would write the whole list twice, and read it four times |
| Segments of a fixed length | A sync removes the oldest entries, so each commit during an upload would rewrite all |
| A filter, or forgetting the oldest | A false match drops an effect, and a missed one repeats it |

**Siblings.** Refusals, cancellations, transfers and the spends of lost commits. A restored store writes its lost commits in transactions of 19,000. If both copies
of a segment are lost, the guard counts as damaged and gives no entry.

**Test.** `growing_guard_forgets_no_commit_spend_or_refusal_of_a_long_offline_period`, and those of `guard/segments.rs`. I also ran a daemon through 24,000 commits, a restart,
a restore of its store and a sync: the four retries that I tried ran nothing, and the segments were deleted. I have not run more than that.

**Cost.** A commit still scans and hashes the list in memory, so its time grows with the list. In a debug build on a loaded machine it took 6 ms for the first 2,000 commits,
10 to 16 ms up to 10,000, 19 to 27 ms up to 20,000, and 14 ms at 24,000, where the slot is small again. A slot with segments has format version 4.
