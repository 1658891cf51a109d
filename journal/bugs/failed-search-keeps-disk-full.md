# A search filled the disk, and every write failed

**Found by** a model tester of limits.

**Symptom.** An index that did not fit stayed in `search/`. Each later put failed with "the disk is full".

**Cause.** The retry after an error deleted the first partial index, and nothing deleted the second.

**Fix.** A search deletes the indexes if it fails for lack of space, or leaves under 16 MiB free.

**Siblings.** A search that succeeds with the last free blocks answers, and deletes its index too.

**Test.** `a_search_leaves_room_for_writes`.

**Cost.** With so little space, each search builds its index again.
