# What a write supersedes

**Problem.** A write without a token superseded the item's current version. [Separate checks](unread-overwrites.md), in other
transactions and with their own memory, decided beforehand whether that was allowed. Testers found 16 paths that a check missed, and
each lost a confirmed write.

**Design.** `contract/write_basis.rs` computes every basis, in the transaction that saves the write or first stores the action. It names
only what the caller was given, wrote, or asked to overwrite. The 409 follows from that result. The checks of the API and of the cloud
service are deleted, with the table of 16,384 writes. A path that forgets its options gets a conflict.

A replica answers one question for it: which versions has this caller read or written? The cloud knows only a submitter's own. A store
has one rule for each identity, in `store/caller/basis.rs`.

## The commands

| Option | Result |
|---|---|
| Refuse another device's version without `--overwrite`, as HTTP does | Not built. It breaks every script that puts a key of another device, even directly after `get` |
| The rule of a handle, where a write counts as a read | Not built. Two devices that take turns with `put` would conflict |
| Overwrite, except for versions that have arrived since a command showed the key | Chosen. Only a script that once showed a key, and later puts it over an unshown version, changes |

| Where the reads are | Result |
|---|---|
| The store's database | Not built. A `get` would wait for an import, and fail on a full disk or a damaged store |
| A file of their own, synced | Undone at first, because a `get` went from 0 disk syncs to 4. [Chosen](bugs/lost-command-read-allows-overwrite.md) in the end |
| The same, unsynced, with checksums | Undone: a power loss dropped reads, and a later command then overwrote |

The file has one row for each key or prefix that a command has shown, and evicts none. A command writes its row after its output, and a key's first row [before it](bugs/piped-listing-allows-unread-overwrite.md). The commands' own
writes were first entries of the store's authorship table, which [slowed an import fivefold](bugs/list-makes-import-slow-and-large.md).

Cost against 0.4.0, from 3 alternating runs of debug builds on a loaded machine. The build includes the stage's other changes.

| Command | 0.4.0 | Now |
|---|---|---|
| `import` of 100,000 new keys after a `list` | 0.9 s | 1.1 to 1.5 s |
| The same over existing versions | 0.9 to 1.0 s | 1.3 to 1.4 s (5 to 10 s before the commands' own versions skipped the look-up and tokens were cached) |
| `get`, median | 7.7 to 8.0 ms | 9.6 to 12.8 ms |
| `put`, median | 9 to 23 ms; an earlier set, 31 to 38 | 20 to 36 ms; the earlier set, 33 to 36 |

## The SDKs

A `DaemonClient` could have been a named caller. But a named caller's read counts for its later writes, so one task's `watch` would let
another task overwrite, where 0.4.0 answered 409. Short-lived clients would also evict the daemon's 64 callers. So it is a session: the
store knows its writes, and no read. For the same reason a binding's reads only narrow what its operations supersede.

## Limits

- A held action that commits after its caller's later write [conflicts with it](limits/reordered-held-actions.md) (K16). So do
  `writes_on_success` after a later put.
- After the upgrade, a command that has shown a key conflicts with the write of an action that
  [0.4.0 had left held](limits/what-earlier-releases-did-not-record.md).
- An anonymous client has no versions of its own, so its write [ahead of the download](write-before-the-download.md) of its action's is a conflict.

K26, two equal versions after two reports of success, did not reproduce on 0.4.0: `contract/repetition.rs` retires one.
`two_reports_of_success_leave_one_version` passes there too. I had built a second mechanism before I ran that test, and deleted it.
