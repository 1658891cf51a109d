# A migration needed space for two copies of the store

**Found by** a model tester of backups.

**Symptom.** A store of 0.1.0 with 13 MB of unsent writes did not open with free space for 1.3 copies.

**Cause.** The migration rewrites every pending row of its copy, and SQLite journaled each page. It also copied all held actions
before it dropped their table.

**Fix.** The copy has no journal, since a failure discards it. Each action's row is deleted before its documents are written.

**Test.** `a_store_with_unsent_writes_migrates_with_room_for_one_copy` fails with the journal. The space for held actions was
not measured.
