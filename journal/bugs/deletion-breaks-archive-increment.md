# A household's deletion left a gap in another household's archive

**Found by:** a model tester of the fix of [export-trusts-deposed-leader](export-trusts-deposed-leader.md), which had caused it.

**Symptom:** One household had over 8 MiB to archive while another of its shard was deleted. Until the next backup, a restore failed with missing positions.

**Cause:** A deleted log has a section of its own. The mark for an unread household was decided per section, so that one marked a household
whose pieces followed in the main section, and the mark ended its open increment.

**Fix:** A household is marked only if no section of the segment has a piece of it.

**Test:** `a_deletion_leaves_no_gap_in_an_increment_that_spans_segments`. It failed before the fix.

**Cost:** None.
