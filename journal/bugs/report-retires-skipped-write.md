# A report after a second restore removed a confirmed put

**Found by** the simulator, in seed 990021643 on 72a7d44.

**Symptom.** A put that an intact store had brought back disappeared from every replica.

**Cause.** A damaged store's reupload had skipped the put, so every store that followed that log counted it as seen and lacked it. A
second restore lost that reupload, and the intact store delivered the put first. The next report listed it as seen and not live, which
means superseded, and the authority retired it.

**Fix.** Before the repair of a reupload, the authority copies each live write that the uploader's own list names as skipped. That is
the state which the other order of the two reports gives. The log's list keeps such a write, so that an overwrite also supersedes the copy.

**Rejected.** Listing the write as live in the report: the store would never download it.

**Test.** `store_that_has_passed_a_skipped_write_does_not_retire_it` and its sibling failed without the fix.

**Cost.** The put takes a new version. A reupload reads the log after its fork up to twice more, if a write was skipped since.
