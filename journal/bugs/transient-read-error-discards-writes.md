# Passing read errors replaced an intact store

**Found by** a model tester of the repair's fixes.

**Symptom.** Every read failed with EIO during one `get`. The next sync reported all 5 unsent writes as lost.

**Cause.** The [fix for unreadable pages](device-read-error-is-never-repaired.md) took three quick failures for zeros, and the open
rebuilt the store from them.

**Fix.** A read error fails the first open. A later open or a sync rebuilds only if each failed range still fails after 2 s
while another part of the file can be read. Only the scan and the salvage take such a range for zeros.

**Test.** `a_database_that_cannot_be_read_for_a_while_is_not_replaced`. It failed before the fix.

**Left.** A fault that hits only some pages for over 2 s counts as damage.

**Cost.** Such a rebuild takes up to 4 s longer for each file. A file with no readable part must be removed by hand.
