# A gated action's write contested a commit that its submitter had from a peer

**Found by** a model tester of the gate's fixes.

**Symptom.** A hub got a phone's local commit without the cloud, and then submitted a gated action that wrote under its reads. That set
`contested`, which a put did not.

**Cause.** The gate's write follows every [acknowledgement](peer-write-after-commit-contests.md) of its device, also those after the
submission, so none counted for it.

**Fix.** A store that has another device's pending record marks the submission with the delete of a system key. The acknowledgements
before that marker cover the action's writes.

**Test.** `gated_write_contests_a_commit_from_a_peer_only_if_its_submission_preceded_the_delivery` failed before the fix.

**Cost.** One tombstone for each such action, which fd4c218 ignores. A held action with writes scans the headers of the pending writes
that its process has not scanned.
