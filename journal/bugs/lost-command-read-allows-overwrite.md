# A lost row of `command-reads.sqlite` let a command overwrite, and its hashes outlasted an erasure

**Found by** a model that read the fix of [K121](put-command-overwrites-unread-write.md).

**Symptom.** After damage and any `get`, a `put` overwrote a version that had arrived since its key was shown. After `erase`, the file confirmed a guessed key.

**Cause.** A key without a row counts as never shown. The next read replaced a damaged file, no read was synced, and a hash cannot be matched with a prefix.

**Fix.** Each change of the file is synced. Where a row may be missing, a key without one counts as a read that saw nothing: everywhere once
`command-reads.incomplete` exists, and under the prefix of an erasure that has removed a row. A row has its name once a read has shown a version, and an
erasure removes it by that. A salt would not have helped, because it would be beside the hashes.

**Siblings.** An emptied file, a read on a full disk, and a removed device, which deletes the file. The commands' writes moved to an unsynced
file, because an unsynced commit could tear the reads. What remains: the hash of a name whose reads showed nothing, and a file that is deleted whole.

**Test.** `the_reads_of_a_replaced_or_emptied_file_still_prevent_an_overwrite`, `an_erasure_removes_the_reads_of_its_keys_and_allows_no_overwrite`. No test cuts the power.

**Cost.** A read that changes a row makes 5 disk syncs. The median first `get` of a key went from 9 to 14 ms to 19 to 21 ms, and a repeated one makes no sync (debug builds, a
loaded machine, 3 alternating runs). After damage or a full disk, a command that has not shown a key conflicts with another writer until the marker is deleted.
