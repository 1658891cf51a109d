# `erase --wait` succeeds while the spool has the erased values

**Found by:** a model tester of the fixes to the servers

**Symptom:** Frames of slow downloads stayed in plaintext in the node's temporary file after an erasure.

**Cause:** The fix of [slow transfers' memory](slow-uploads-exceed-bulk-limit.md) added a file that no erasure knows.

**Fix:** Each extent is encrypted with AES-CTR and a random key that only its connection has in memory. The disk then
has no more than it had when those frames stayed in memory.

**Siblings:** [A relay outside the placement](relay-spools-outside-placement.md). A download that began before the
erasure still delivers its frames, as from a socket's buffer.

**Test:** `file_has_no_plaintext_and_equal_extents_differ`.

**Cost:** One more copy and one pass of AES for each spooled byte, not timed.
