# A slow client of a daemon's `export` blocked `compact`, `verify` and repairs

**Found by** a model tester of clients, as a lead.

**Symptom.** `compact` hung until the export was read, or until its connection timed out.

**Cause.** The export kept its snapshot while it waited for the client.

**Fix.** After 1 s of waiting it writes the rest to an unnamed file, and releases the snapshot. The export counts as a named
caller's read only when the connection has taken its last chunk.

**Test.** `an_unread_export_blocks_neither_compact_nor_verify_and_is_no_read` failed before the fix.

**Cost.** Disk space of up to the export's size. With less than 64 MiB free the export waits for its client as before. The library's `export`
still holds its snapshot while the caller's writer blocks.
