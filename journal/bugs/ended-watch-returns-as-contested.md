# A watch that had ended returned as `contested`

**Found by** simulator seeds 3100006102, 3100006576 and 3100008448, and a model tester's script.

**Symptom.** A restored store committed an action, and reached the cloud again after 8 days. A write to an unrelated key flagged it as `unverifiable`.

**Cause.** The search for lost watches advances only at a confirmed sync, and took a watch that had ended meanwhile for lost.

**Fix.** A watch does not end while a later pass may take it for lost. One function says which records a pass has examined.

**Siblings.** A repair starts the same search. A local commit's watch lasts until the search ends, because a report may rewrite its record.

**Test.** `watch_that_ends_before_a_restored_store_has_synchronized_again_does_not_count_as_lost`.

**Cost.** After a restore or a repair, watches last up to a week longer.
