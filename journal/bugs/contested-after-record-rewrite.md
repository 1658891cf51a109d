# A report made a later write contest a local commit

**Found by:** a model tester of the gate.

**Symptom:** `contested` was set by a write whose author had seen the commit.

**Cause:** A local commit's position was that of its record's live version, which each rewrite moves.

**Fix:** It is that of the record's first version in the device's log. If compaction has removed that version, the next
one counts.

**Test:** `report_does_not_move_a_local_commit_behind_a_later_write` in `crates/homestate/tests/actions`. It failed
before the fix.
