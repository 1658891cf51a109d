# After two restores, a write contested a commit that its author had seen

**Found by** a model developer, and in a second form by a model tester of recent fixes.

**Symptom.** A restore lost a device's commit, and a second one lost the report of a store that had it. That store's later write set `contested`.

**Cause.** The submitter inferred the log of a `read_position` from the fork of the write's reupload. A second reupload has another fork, and
the submitter knew the commit's position only in the logs that it had downloaded.

**Fix.** A store that rewinds notes in `\0seen-commits/<device>` which writes have read positions of the lost log, and where that had each commit.

**Test.** `write_whose_report_a_second_restore_loses_contests_only_if_its_author_had_not_seen_the_commit` and the next test failed without the fix.

**Cost.** Two more scans of the lost log, and one system item of up to 20 KiB for each device, which fd4c218 ignores.

[A later fix](two-restores-miss-contested.md) extends the item.
