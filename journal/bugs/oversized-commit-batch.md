# One action within every documented limit stopped every device's download

**Found by** a model tester of the gate.

**How it showed.** An action with 7,600 reads of long keys, 8 MiB of writes and a payload of 1 MB committed. Every later sync
failed with "16965772 bytes of values exceed 16777216".

**Cause.** Reads, writes and payload had separate limits, and the gate stores all three in one transaction.

**Fix.** Together they have at most 15 MiB, which leaves 1 MiB of a batch for the gate's indexes. A larger action is an
`invalid_input` error before it is saved. One that a device or the gate already holds is refused with `policy`. Records that
exist [replicate](forbidden-deletes-break-sync.md).

**Test.** `action_that_exceeds_a_batch_is_an_error_and_is_refused_if_a_device_has_saved_it` failed before the fix.

**Cost.** Actions between 15 and 17 MiB are rejected, although those that stored no reads worked. That takes at least 6 MiB of reads.
