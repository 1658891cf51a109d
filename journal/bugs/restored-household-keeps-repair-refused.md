# A store under repair stayed unusable after its deleted household was restored

**Found by** a model tester of repairs. It was a regression of [an unreleased fix](removed-device-reads-during-repair.md).

**Symptom.** Every read and write failed until the awaited device had synchronized.

**Cause.** Only the end of the repair deleted the stored refusal.

**Fix.** The cloud's `Welcome` ends a deletion, as on an intact store. A removal ends when a cloud session is synchronized.

**Siblings.** A removal that a restore has lost, or that only a peer has reported.

**Test.** `waiting_repair_shows_its_items_again_once_the_cloud_accepts_the_store`.
