# After a restore, a concurrent write did not set `contested`

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** A restore lost two commits that had read a rule. A phone's offline change of that rule reached the cloud
before they were reported, and neither was marked.

**Cause.** A device compared the write's new position with the commit's position in the lost log. The authority compared
no watch with a reupload's writes, and no reuploaded watch with earlier writes.

**Fix.** After a rewind a device checks the restored log once from the fork, without the writes that it had before, and
moves its watches to that log. The authority's repair scan does the same for the service's watches, and later rounds use
the position of the watch's own write. A write that precedes the commit's record in the restored log cannot have seen
the commit.

**Test.** `restore_rules::reports::contested`, whose three tests failed without the fix.

**Cost.** A reupload loads every watch of the service. A `read_position` does not say which log it belongs to. So a
device can still miss a write whose author read the restored log before the commit was reported, and uploads it after
the device's own report.
