# A named caller's puts got costlier without bound on a key that another writer also updates

**Found by** a model tester of the later fixes. The fix of `caller-forgets-own-puts` caused it.

**Symptom.** After 2,000 alternating puts by a named and an unnamed client, the daemon wrote 155 KB per round instead of 44 KB.

**Cause.** A put's authorship was removed only when a named caller superseded it.

**Fix.** A named caller's write removes the entries of its key whose versions are not live.

**Test.** `authorship_does_not_grow_with_the_puts_that_another_writer_supersedes` failed before the fix.

**Cost.** About 30 bytes for each key that a named caller has put. They [stayed](authorship-outlives-deleted-keys.md) if another writer deleted the key.
