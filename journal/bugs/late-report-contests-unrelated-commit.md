# A late report contested commits that had not read its key

**Found by** a model tester of the fixes of the gate.

**Symptom.** A report after 8 days flagged every later commit of another device with over 1 KiB of reads.

**Cause.** A regression of the comparison of [late writes](copied-store-misses-contested.md). It flagged a commit whose audit omits reads for any write with an
old read position, which those of a report, an approval and a schedule have too.

**Fix.** Only the write of a device that has had several stores flags a commit without a matching read.

**Siblings.** The authority's writes for an approval or a schedule, and a put with an old token, take the same path.

**Test.** `late_report_of_a_single_store_contests_no_commit_whose_audit_omits_reads` failed without the fix.

**Limit.** The authority cannot tell which store of a copied or restored device made a write, so such a device's late report still sets `unverifiable`.
Nor does it know of a copy before that has synchronized once, so its first upload flags only a read that the audit lists. The expected failure
`known_issue_first_upload_of_a_copy_misses_a_read_that_the_audit_omits` shows that.
