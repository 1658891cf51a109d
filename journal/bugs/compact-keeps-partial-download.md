# `compact` left a deleted value in the prefix of an interrupted download

**Found by** a model tester of the device.

**How it showed.** A download from a peer timed out within a value. The device got the value from the cloud, deleted it and ran
`compact`. Its database still had 284 KB of the 500 KB.

**Cause.** Stored prefixes are documents, which only a later session deleted.

**Fix.** Every exhaustive compaction, which is `compact` and the periodic erasure, deletes them.

**Test.** `compaction_erases_the_stored_prefix_of_an_interrupted_download` failed before the fix.

**Cost.** One interrupted message for each counterpart starts again after such a compaction.
