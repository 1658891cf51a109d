# A node outside a household's placement writes its values to disk

**Found by:** a model tester of the fixes to the servers

**Symptom:** A relaying node of another region had a slow upload in plaintext in its temporary file.

**Cause:** The spool takes the frames of every connection.

**Fix:** The spool is [encrypted](erase-wait-leaves-bytes-in-spool.md) with keys that never leave memory.

**Siblings:** Uploads and downloads share it.

**Test:** `file_has_no_plaintext_and_equal_extents_differ`.
