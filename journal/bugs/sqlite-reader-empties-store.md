# One SELECT by another SQLite client made a store unusable offline

**Found by** a model tester of field conditions.

**Symptom.** After a daemon was killed and another client had read `store.sqlite`, every call failed as damaged.

**Cause.** That client checkpoints the WAL when it closes. A page gets its checksum only from the store's own VFS.

**Fix.** The witness has a digest of the WAL's pages that lack their checksums. If the WAL is gone and exactly those pages of the
database lack them, the open seals them. Any other mismatch is damage.

**Failed attempt.** The first digest took the page's number from the frame's header, but this SQLite writes the page first.

**Test.** `a_checkpoint_by_another_sqlite_client_is_no_damage_and_hides_none`. It failed before the fix.

**Left.** A copy made by `sqlite3 .backup`, or a write by another client, still counts as damage.

**Cost.** One more CRC for each page written to the WAL, and a pass over the WAL's frame list for each commit; not timed.
