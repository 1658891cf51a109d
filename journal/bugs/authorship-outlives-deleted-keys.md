# A named caller's authorship outlived the keys that other writers deleted

**Found by** a model tester of clients, as a lead.

**Symptom.** The store kept about 30 bytes forever for each such key.

**Cause.** An entry had only its key's hash, so only a named write of the same key could remove it.

**Fix.** An entry has its key. Each named write also checks the two oldest puts of its bucket, and drops the superseded ones.

**Test.** `authorship_does_not_grow_with_the_keys_that_another_writer_deletes` failed without the fix.

**Cost.** The key in each entry, and two index lookups for each named write. The documents have a new name; no release has the old ones.
