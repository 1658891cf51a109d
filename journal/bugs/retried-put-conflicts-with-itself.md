# A put that was retried on a restored store still conflicted with itself

**Found by.** The model that fixed [retried-put-repeats-after-store-restore](retried-put-repeats-after-store-restore.md), as
a remainder.

**Symptom.** The item had the value twice if the first receipt was a summary, came in the same batch, or came in a reupload.
An overwrite of one copy conflicted with the other.

**Cause.** The authority looked only for a receipt item in the log, and not at all in a reupload, where retiring the copy that
arrives second could retire the one that the lost log had kept.

**Fix.** It also looks in the summaries and in the batch. Of two live copies it retires the one with the later timestamp, so
every log chooses the same one. A reupload skips the pairs that the lost log had both of. A copy whose counterpart is
overwritten is retired too, unless it replaced a version that was live.

**Test.** The four tests of `repeated_puts` in `crates/homestate/tests/actions`, which failed without the fix.

**Cost.** One lookup in the summaries for each uploaded receipt. A retry that replaced a newer value beside an overwritten
original is a real concurrent write, and is flagged.
