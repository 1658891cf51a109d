# A commit that its submitter first received from a report was not contested

**Found by** a model tester, with separate processes.

**Symptom.** The gate committed a held action while its submitter was offline, and a restore lost that. The submitter synchronized before the store
that reported the commit. A concurrent write under its reads left `contested` false.

**Cause.** The submitter watched the commit from its position in the lost log. It moved a watch only when it first saw the restore.

**Fix.** Such a commit is located and compared with every write since the fork, as one that [replaces a refusal](commit-replacing-refusal-misses-contested.md).

**Test.** `commit_that_its_submitter_first_receives_from_a_report_is_contested_as_any_other` failed without the fix.

**Cost.** One read of the restore's state for each gated commit with reads. The cloud's clock tells that the commit precedes the restore.
