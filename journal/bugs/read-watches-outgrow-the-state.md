# A device's watches outgrew the household's state

**Found by** a model tester of limits.

**Symptom.** Thirty actions of 10,000 reads took 67 MB on a device whose household had 0.3 MB.

**Cause.** Each read of each commit had an index document, and a copy in its watch.

**Fix.** A watch of more than 8 reads is indexed by 8 prefixes that cover them. Its reads are compressed chunks with content-defined boundaries, which watches share (`action/watch_chunks.rs`). The comparison stays exact.

**Siblings.** Erasures, repairs and restores use the same functions. Watches of 0.4.0 keep their layout until they end. Read sets with nothing in common have [a limit](unrelated-read-watches-have-no-bound.md). Limiting a watch to 16 KiB, as the cloud does, would have flagged commits that nothing contests.

**Test.** `contested/large_watches.rs`.

**Cost.** A concurrent write under a covering prefix loads the watch, although it may not have read that key.
