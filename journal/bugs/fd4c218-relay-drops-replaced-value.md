# An fd4c218 relay withheld from a new device a value that a model replaced

**Found by** a model developer, as the remainder of [the fix for that relay's uploads](old-relay-omits-value-that-model-replaced.md).

**Symptom.** A model deleted an owner's unsent rule, which only the cloud's policy forbade. A new device got both writes from a hub that ran
fd4c218, and uploaded first. The rule was absent and unflagged.

**Cause.** The catch-up of fd4c218 omits a pending put that the same device supersedes, whatever the rights.

**Fix.** Before such a write, the device repeats the value in the system item `\0replaced/<version>`, and deletes that in the same transaction.
No release omits a pending system value, and the catch-up is one transaction, so the copy arrives with the put that lacks its value. The authority
moves the value back into the put before it selects markers. The log is then as after a direct upload, also for the recheck after a restore.

**Test.** `value_that_a_forbidden_write_replaced_survives_a_relay_that_withholds_it` failed without the authority's step. The script
`clients/fd4c218-relay-drops-replaced-value` passes, also when the new device runs fd4c218 too, and stays as an upgrade test.

**Cost.** Such a value is stored and uploaded twice until compaction, and leaves one system tombstone. `unsynced_writes` counts two more
writes. No format version changes. A write that was saved without a copy stays unprotected.

**Failed attempts.** A new actor protects only that relay's uploads, because its catch-up compares devices. Keeping the write from an fd4c218
peer would stop every later write to it until the author reaches the cloud.
