# A `get` on a full disk was not remembered

**Found by** a model tester of the service and the clients.

**Symptom.** After space was freed, a `put` superseded a version that had arrived since the `get`.

**Cause.** A failure to record a read was only logged. [The marker](lost-command-read-allows-overwrite.md) fixed that for a disk without blocks, but its creation needs an inode.

**Fix.** Each command that opens the store reserves an empty file, which is renamed to the marker if that cannot be created. The marker precedes the output.

**Siblings.** A file system that refuses the rename too, [such as a read-only one](read-only-store-forgets-command-read.md).

**Test.** `a_read_without_a_free_block_or_inode_allows_no_later_overwrite`.
