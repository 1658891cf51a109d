# A read of a very large conflict exceeded the HTTP memory

**Found by** a model, from a reading of the code.

**How it showed.** One `get` of an item with 200 versions of 1 MB raised a node's memory by more than the budget of 256 MiB.

**Cause.** A response held all of an item's values as bytes, as strings and as JSON. A write or an action that named the key loaded them too.

**Fix.** For an item above 8 MiB, `get`, `list`, `changes` and the change stream read only its versions from their snapshot. The body loads
one value at a time, as the client takes it. A version's value never changes, so the response is still that of one snapshot. Writes, and the
gate's checks of reads and grants, read the versions alone.

**Rejected.** A refusal would withhold the token that resolves the conflict. A spool file needs a disk that may be full. A body that keeps
its snapshot open lets a slow client block the household's reads or its erasure.

**Test.** `item_larger_than_the_memory_budget_is_read_and_resolved_within_it` failed before the fix, and the script passes.

**Cost.** Such a response is chunked. It is cut off with an error if one of its unsent values is superseded and then compacted, or if the
replica moves, and the client must repeat the read. The versions' headers are still in memory together, at a few hundred bytes each. The
authority still loads an item whole for a marker, a reupload, a repeated put, and a write at the quota.
