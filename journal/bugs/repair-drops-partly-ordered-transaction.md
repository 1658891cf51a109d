# A repair lost intact writes of a merged transaction

**Found by** a model that read `ChunkWriter::delete_pending_copy`.

**How it showed.** A new device received the writes of two authors as one transaction. One author uploaded its own. After any repair
the device reported the other's as lost, although their rows were intact.

**Cause.** A repair recognizes an intact transaction by consecutive row ids and the flags of its first and last row. Deleting the rows
that had received positions broke these. Without its last row the transaction also absorbed the device's next own write.

**Fix.** `pending::Deletion` restores the flags and closes the gaps in the same store transaction.

**Test.** `a_repair_keeps_the_rest_of_a_merged_transaction_of_which_some_writes_have_positions` failed before the fix.

**Cost.** Two lookups for each range of deleted rows, and a rewrite of the rows that follow a gap in their transaction.

**Limit.** See [the stores of fd4c218](repair-drops-transaction-that-fd4c218-split.md).
