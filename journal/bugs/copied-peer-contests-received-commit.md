# A copied device's write contested a commit that it had

**Found by** a model developer, as the remainder of [a fix](peer-write-after-commit-contests.md).

**Symptom.** Its store had the commit from a peer, or was copied between the gate's reply and the download. A later write set `contested`.

**Cause.** An acknowledgement covered a device, so none counted once that had two stores. A copy acknowledged only local commits.

**Fix.** An acknowledgement also covers its actor, and each new actor first names its store's last acknowledgement. A copy acknowledges
the replies that it has inherited.

**Test.** `write_of_a_copied_device_contests_a_commit_from_a_peer_only_if_its_store_lacked_it` and
`stores_that_share_the_gates_reply_do_not_contest_its_commit` failed before the fix. The script passes.

**Cost.** One tombstone for each process that writes between a peer's delivery of a commit and the next sync with the cloud.
