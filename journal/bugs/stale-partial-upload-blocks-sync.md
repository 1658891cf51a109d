# The stored prefix of an interrupted upload made every later sync fail

**Found by** a model tester of the device.

**How it showed.** An upload of 600 small writes was interrupted, and a hub relayed them. The device then saved 1,000 values of
20 KB, and each sync failed with "20000000 bytes of values exceed 16777216".

**Cause.** To rebuild the batch of the prefix, the uploader read up to 24 MiB of its backlog, and then could not decompress its
own batch. The error ended the session before anything replaced the prefix.

**Fix.** It reads up to 6 MiB, beyond which no upload begins a transaction. What it reads always decodes, and a candidate above
the limit counts as a changed message, which starts again.

**Test.** `obsolete_prefix_of_an_upload_does_not_block_a_large_backlog` failed with the same error before the fix.

**Cost.** None.
