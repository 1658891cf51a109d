# `writes_on_success` did not supersede what a newer list returned

**Found by** a model tester with a record checker.

**Symptom.** They were in conflict with the listed versions.

**Cause.** The gate resolved listings only for `writes`.

**Fix.** It resolves them for both. A submitter that still lacks the listed versions leaves the writes to the authority.

**Siblings.** A token of a key, an effect that precedes the download, and a report by another device.

**Test.** `success_write_supersedes_what_a_newer_replica_has_returned`.
