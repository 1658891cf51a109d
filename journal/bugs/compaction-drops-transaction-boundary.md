# A device's compaction dropped transaction boundaries

**Found by** a model tester of the device.

**How it showed.** After 200 transactions of a 100 KB value and a counter, and `compact`, each peer's sync failed with
"20000003 bytes of values exceed 16777216".

**Cause.** When the dropped write ended a transaction whose other writes were in a row that was not rewritten, nothing marked
that row as the end. The sender joined all such rows into one record.

**Fix.** The compaction marks the previous row. For stores that have already lost boundaries, the sender joins no rows below
the compaction horizon: that part is always staged, so its boundaries do not matter.

**Tests.** `peer_catches_up_from_a_store_whose_compaction_dropped_the_last_write_of_each_transaction` failed before the fix.
Two unit tests in `store/records.rs` cover the halves. A store that fd4c218 had compacted served an fd4c218 peer after its
own upgrade.

**Cost.** One more statement for each run of rewritten rows that begins with a dropped transaction end.
