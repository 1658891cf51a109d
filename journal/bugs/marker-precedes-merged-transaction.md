# A marker was visible before the merged transaction whose value it copied

**Found by** a model that read the [earlier fix](marker-precedes-its-transaction.md).

**How it showed.** A relay uploaded a permitted put, its dependency and a removed device's delete as one transaction. The marker with
the put's value was a transaction of its own before them, so a download could end there and show the value without its dependency.

**Cause.** A marker always preceded the superseding transaction, also if that had the copied value.

**Fix.** Such a marker is the last write of that transaction.

**Test.** `marker_is_part_of_a_merged_transaction_that_has_the_value_that_it_copies` failed before the fix.

**Cost.** A record that exceeds 16 MiB with these markers is stored uncompressed.
