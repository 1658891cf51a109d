# An unreadable sector in the unused part of the WAL rebuilt an intact store

**Found by** a model tester of the read error fixes. It is a regression of [one of them](transient-read-error-discards-writes.md).

**Symptom.** After a kill, a sector among the WAL's obsolete frames failed with EIO. The first open failed, the second rebuilt the
store, and every call failed as damaged until a sync.

**Cause.** The open counted every failed read of the WAL, also past the confirmed frames.

**Fix.** Only the frames that may be confirmed count. If the witness does not have their number, those are the frames of the current
salt and the next one. After a failed read past them the open truncates the WAL, so that SQLite's recovery does not read that range.

**Tests.** `an_unreadable_sector_after_the_confirmed_frames_is_no_damage` failed before the fix.
`an_unreadable_confirmed_frame_is_damage` checks the other side of the boundary.
