# A change of subscription during a compaction pass corrupted a leaf

**Found by** a model tester of sync and scopes.

**Symptom.** `list` failed for good, `verify` found nothing, and a local action committed on a stale read.

**Cause.** A pass kept its snapshot of the live positions through a reload, which adds live writes at old positions. It then dropped
their records.

**Fix.** Every rewrite of the index restarts a running pass. `verify` checks the index against the log. A leaf of 0.4.0 gets that
check at each open until it passes; a failure marks it for a rebuild by the next sync, and until then no read is validated
against its log.

**Siblings.** Rewinds, catch-ups, unsubscriptions and a removed device's erasure rewrite the index too. An unsubscription during a pass had
left its bytes for 6 days.

**Test.** `a_reload_during_a_compaction_pass_keeps_the_new_prefix`, `an_unsubscription_during_a_compaction_pass_removes_its_writes`,
and those of `index_check.rs`.

**Cost.** One scan of the index and the record headers in `verify`, and at a leaf's first open.
