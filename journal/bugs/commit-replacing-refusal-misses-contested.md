# A commit that replaced a refusal was never contested

**Found by** a model tester of recent fixes.

**Symptom.** A restore lost the commit of a held action, and after an override its submitter received a refusal. A late report brought the commit
back. A concurrent write under its reads left `contested` false.

**Cause.** The submitter dropped the reads with the refusal.

**Fix.** If a restore lies between the submission and the gate's refusal, it keeps the reads for seven days. When a commit replaces the refusal,
it compares them with every write since the fork. A reported commit counts as visible from its own record, and not from an earlier hold or refusal.

**Test.** `commit_that_replaces_a_refusal_is_contested_as_any_other` failed without the fix.

**Cost.** One device document, `refused-watch/<request id>`, for each gate refusal with reads. Without a restore it is deleted once the store has
downloaded the log up to the refusal.
