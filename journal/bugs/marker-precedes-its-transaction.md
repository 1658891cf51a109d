# A marker was visible before the dependencies of the value that it copied

**Found by** a model that read `ingest_batch`.

**How it showed.** One upload held a permitted write and a later transaction that superseded it without permission. The marker,
which copies the superseded value, stood at the start of the batch. A reader could see that value without its transaction.

**Cause.** All markers of a batch were one transaction, before the batch's writes.

**Fix.** A marker that copies a value of its own batch stands directly before the superseding transaction. It is part of
[the fix of oversized markers](forbidden-deletes-break-sync.md).

**Test.** `marker_follows_the_transaction_of_the_value_that_it_copies`.

**Cost.** None in format or availability.
