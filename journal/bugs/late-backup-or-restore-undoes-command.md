# A late copy of `cluster backup`, `restore` or `confirm-disk` undid a later command

**Found by** the model that fixed [the same bug in the other commands](paused-node-undoes-pause-outbox.md).

**How it showed.** With one request held in a proxy: a backup started an archive that had been stopped since, `--keep 1` deleted later backups, a restore replaced a later archive, `restore --household` ran after a later deletion, and `confirm-disk` was accepted after the node's disk was emptied.

**Cause.** These requests were unconditional, and so were the writes of the archive's setting.

**Fix.**
- Each backup, restore and node request presents a single-use nonce that the process has issued in the last 5 s. That needs no quorum.
- The start of a backup or restore carries a command header, which applies if it creates an archive. A backup takes the version from the cluster's status, so it still needs no metadata group.
- The archive's setting changes by compare-and-set, so a node that pauses inside a step revives no stopped archive.
- `--keep` does not count or delete the backups that started later.
- A deletion ends the household's running restores and voids their nonces.

**Tests.** The five tests in `late_copies.rs` failed without the fix. None pauses a node inside a step.

**Cost.** One more round trip for each such request, and two more commits when an archive starts, stops or moves. A request without the headers is ordered by its arrival.
