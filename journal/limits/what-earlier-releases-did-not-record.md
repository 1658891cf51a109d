# What earlier releases did not record about stores and escrow

In each case two histories leave the same stored data, and need different answers.

- **The peers that received a pending write of fd4c218.** A repair awaits every device, and cannot name a store. An original that has been silent since
  the upgrade is unknown to every replica, so its copy looks like the device's only store. Accepting no answer would need the removal of all other devices.
- **The commits that a store of fd4c218 had.** Its write is the same whether or not a peer, or the original of its copy, had given it a commit without a position.
- **The last content of a page that fd4c218 wrote.** It stored no hash. If the disk lost that write and no other page contradicts the earlier content, the files equal those of a store that never made it.
- **The request ids of a private scope that 0.4.0 deleted.** A record has only the id's AES-SIV ciphertext, and its content hash, the guard's fingerprint and the
  summary are hashes of that. The deletion removed the key from the cloud and from every store, and the key's seed was random and never stored. So the files after
  `pay-1` ran cannot be told from those after `pay-2` ran, short of breaking the cipher, which is what the deletion promises. A later `pay-1` must be refused in the first
  history and run in the second. The records show only the submitter, kind, spend and padded length. So both histories are
  [refused by those](../bugs/private-scope-deleted-before-upgrade-repeats-effects.md) until the records become summaries, after which the id is free. A backup from before the deletion has the key, but no running node or device may need one. An
  `idempotency_key` still prevents the repetition, because its hash needs no key.
- **The order of two device issuers of 0.4.0.** An issuer has no number or date. A location that is not the archive may be older than the cluster directory, or
  newer. If 0.4.0 has also written the location, a restore [refuses](../bugs/new-lineage-restore-revives-old-admin-token.md) a different issuer until the operator asserts the order.
- **Whether a command submitted an action that 0.4.0 left held.** It stored no submitter for a command, and none for an anonymous HTTP client. I submitted one
  action each way to a daemon of 0.4.0: the two stores have the same files and documents, and those of the action differ only in cursors and times. After the upgrade,
  a command shows the key, the action commits, and a command puts the key. In the first history that put should supersede the action's write. In the second it would
  overwrite another client's unread write with no flag, which is [K121](../bugs/put-command-overwrites-unread-write.md). So both stay, until a `get` and a `put`.
