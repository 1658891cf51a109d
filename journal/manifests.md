# Messages that every session repeats

## Problem

A reupload's `Hello` has a bitmap for each actor, and had to fit one session. Looking for others of the kind found four more:

| Message | Size | Why resuming it is not enough |
|---|---|---|
| `Hello`, `Welcome` and `Staged` of a backlog from many processes | 11 bytes per `put` of the command line | Every session needs them |
| The `CatchUpEnd` after a reupload | One bit per write | Every session repeated the reupload, which changed the log |
| A large action that the gate holds, or whose reply was lost | Up to 8 MiB | Every session sent it, and the download waited |
| A refusal | 100 keys of up to 1 KiB | The same |

## Options

The rejected ones were not built.

| Option | Why not |
|---|---|
| List only the oldest actors | The others are uploaded again in each session |
| Remember on the device what the counterpart has acknowledged | A restored cloud has lost it, and later writes would arrive without their causes |
| Send the actor table last, as a resumable message | Each local write changes it |
| A snapshot that both sides keep, and one bit per actor | Chosen |

The frozen actor table is safe because pending writes are not compacted: the sessions together equal one long one. The log
records the hash of a finished reupload, so later sessions are ordinary ones, whose end can be pinned.

For actions, a resumable reply would have needed a second buffer beside the log's. A lookup costs one round trip, and only an
action of 4 KiB that was sent before.

`staged_required_writes` joined the manifest later. A new device that had one chunk from a peer with 500 pending actors never
synchronized in sessions of 2,500 bytes.

## Left

- One bit per actor is 1.25 KB for 10,000. In the order of the pending writes it would be a few runs.
- Smaller held actions are sent in every session, up to 256 of them, and so is a large one whose permit is unclaimed.
- `Diverged` lists every epoch. Sending only the 128 before the device's cursor would bound it, but a device might then rewind
  in two steps, or needlessly after a race with a peer. That was not built: the stall needs a restore and about 1,000 terms.
