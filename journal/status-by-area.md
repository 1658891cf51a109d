# Status of the bugs and leads of fd4c218, by area

A model that wrote none of these fixes, except the failed driver's, compared each area's bugs, requirements and leads with the journal and
the tests' names. It did not rerun the scripts: [`audit-fixes.md`](audit-fixes.md) has those runs. Later finds are in the README, and not here.
A lead counts as run if a test or a script tried it.

| Area | Bugs fixed | Leads run | Leads only read |
|---|---|---|---|
| Sync | 10 of 11 | 7 | 1 |
| Device store | 12 of 12 | 3 | 2 |
| Consensus | 13 of 13 | 7 | 2 |
| Backup | 28 of 28 | 4 | 2 |
| Gate | 30 of 30 | 10 | 1 |
| Node | 14 of 14 | 5 | 0 |
| Clients | 20 of 20, and the console's 10 | 8 | 0 |
| Hold | 10 of 10 | 3 | 1 |

"Remains" lists what has neither a fix nor a complete argument that none exists. "Limits" have such an argument.

## Sync

- A peer now refuses a new device instead of giving it a deleted value. [The argument](bugs/peer-sends-deleted-value.md)
  rules out withholding the value, but not encrypting it for the cloud.
- **Limits:** a large catch-up to a device of fd4c218.
- **Only read:** the size of the pinned catch-up ends, which is now bounded.
- The simulator shrinks the writers' limits and checks each entry's size. It does not shrink the readers' limits.

## Device store

- The review found [one unreported loss](bugs/power-loss-outdates-commit-copy.md), which is now fixed.
- **Limits:** long read errors, and the [peers of a write of fd4c218](limits/what-earlier-releases-did-not-record.md).
- **Only read:** the lock on Android, which was changed, and the downloads of a daemon with a full disk, which were [dismissed](dismissed-sync-leads.md).

## Consensus

- **Remains:** during a move, a shard briefly has [four voters, two in one zone](bugs/expansion-puts-quorum-in-one-zone.md). That zone has no
  quorum, as required, but its loss at that moment stalls the shard. No script shows it.
- **Limits:** equally wrong clocks. For the reason given there, the gate waits while the clocks disagree.
- **Only read:** two maps with one version, which incarnations prevent, and the snapshot slots of a full follower, which refuses at the header.

## Backup

- **Remains:** the model test drives the library on one shard, so no random sequence has the commands or `add-shards`.
- **Limits:** a [silent second location](archive-register.md), [an old copy of a location](archive-register.md), [a survivor without the archive's record](archive-register.md),
  [a pause inside the send call](limits/pause-in-send-call.md), and two refused exports.
- **Only read:** the other users of an incomplete listing, and the restore of a household that 0.1.0 deleted. `replay_household` goes on to earlier manifests.

## Gate

- **Remains:** with a retry window below 30 s, any leader change can lose a `Retry-After`. [That threshold is a choice](limits/unstored-retry-after.md).
- **Limits:** a delay that only a dead node had, [reordered held actions](limits/reordered-held-actions.md), [copied stores](limits/copied-stores.md),
  and [what fd4c218 did not record](limits/what-earlier-releases-did-not-record.md).
- **Only read:** an HTTPS response with no length and no `close_notify`. It may be cut off before a `failed`, so `unknown` is right.
- The webhook without a start record did not recur, and its cause is still unknown. Four clusters of seven real nodes had 16 drains of a follower, each beside a leader's
  pause of 0.2 to 2.5 s. All 1,920 webhooks, one for each household, were sent once.
- The suspicion about a [failed driver](bugs/failed-driver-leaves-stale-removals.md) was a bug. No tester has read its fix.

## Node

- **Remains:** [incomplete frames can exceed `max_bulk_bytes`](upload-limit.md).

## Clients

- Nothing remains. The wording of two console messages has no test.
- **Limits:** the change feed of fd4c218, and an [MCP result that is never shown](limits/unread-mcp-result.md).

## Hold

- **Remains:** `contested` after two restores, because a read position names no log. Only the
  case of a writer that runs fd4c218 has an argument.
- **Remains:** the order of the reports [can still decide](open-bugs/leads.md) whether an item has a needless flag or a value twice. No script shows that.
- **Limits:** a rollback under fd4c218, and [the period of an escrow spend of 0.1.0](limits/what-earlier-releases-did-not-record.md).
- **Only read:** a guard that is lost during the hold, or a discarded copy. Both [need the operator](limits/restore-hold.md).

This is the state at 0.3.0. The manual and the [known issues](../README.md#known-issues) have the limits that remain.
