# A second restore contested a commit of the cloud service that the writer had seen

**Found by** a model tester of the operator's tools.

**Symptom.** A device reported the commit after one restore, and wrote under its reads. Its reupload after another restore set `contested`.

**Cause.** A reupload compared the write with the watch's stored position, which was of the first lost log.

**Fix.** A watch that precedes the fork is located by its own write, as outside a reupload.

**Test.** `write_after_the_report_of_a_commit_does_not_contest_after_a_second_restore` failed before the fix. The script passes.

**Cost.** None.
