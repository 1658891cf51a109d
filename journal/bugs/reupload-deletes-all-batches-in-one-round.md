# A reupload's last round had no size limit

**Found by** a model developer, from the code. A test with small rounds reproduced it; real limits take a report of tens of GiB.

**Symptom.** The round grew with the report, so it could exceed a Raft entry and block the household.

**Cause.** A hold keeps the uploaded batches for the recheck, and the last round deleted all of them.

**Fix.** The deletions take as many rounds as they need.

**Test.** `deletion_of_the_batches_that_a_hold_has_kept_may_exceed_a_round` failed without the fix.

**Cost.** One more lookup for each batch.
