# The causal log

## Problem

Policy, the device list, escrow counters and decisions must reach every device, survive compaction and come back from
the devices after a cloud restore, exactly as user items must. The starting design gives them log entries of their own.
That would have meant a second implementation of sync, relay, compaction, snapshots and restore.

## Decisions

### All state is items

System state is items whose keys start with `\0`. The replicated state machine then has one command: append these
records at this position. Followers never evaluate anything, so they cannot diverge from the leader, and a change to
the gate needs no coordination between releases.

The cost is that a gate commit reads its ledger and duplicate record through the item index and writes them as
ordinary writes, with a version and a superseded version each, and that every device stores the duplicate records.
The devices need those anyway, to give them back to a restored cloud.

### Epochs instead of a log hash

The design has a cursor carry a hash of the log. A server can verify such a hash only at positions for which it kept
one, and compaction, re-batching by a hub and filtered catch-ups all move the batch boundaries. Options:

| Option | Why not |
|---|---|
| A hash per position | 8 bytes per write for ever, or no check below the compaction horizon, where it matters most |
| The version at the cursor's position | Dropped by compaction. Two logs also agree on it when a device uploads the same writes again |
| A restore counter that the restore command raises | Misses an operator who copies old data directories back |
| **A random epoch per leader and process** | Chosen: 16 bytes per leader change that wrote, and any cursor is checked by a binary search |

Comparing two epoch histories also gives the exact fork, which a hash does not. What it misses is a rollback of all
three replicas together with the leader's memory.

### Live positions, not held positions

The first sketch ended a staged catch-up with the positions that the sender still holds, which a server knows without
an index. That is wrong when a catch-up resumes on another replica. Sender A has dropped w2, which superseded w1.
Sender B still holds both and lists w1, and the receiver, which never got w2, keeps w1 alive. The bitmap is therefore
the exact live set. With it, a catch-up may resume from any sender whose log reaches the first sender's head, which is
less strict than the design's same-sender rule, and a sender may omit superseded writes that it has not compacted yet.

The first sender's head was a position at first. A restored cloud can grow past that position with other writes, and
then finished a catch-up that had omitted a write for a successor which it had lost. One seed of 6,000 found it. It is
now a cursor.

### Purge and markers are ordinary writes

A purge is a `Retire` write per tombstone, so replicas need no rule of their own for it. A marker goes before the put
that it flags, not at the same position: a lone marker is an absent item, so no prefix of the log shows the put
unflagged. A write relayed from a removed device gets a copy of the value that it replaced as its marker, because a
delete marker beside a delete would flag nothing.

### Repair after a restore

The first sketch had a rewound device upload its writes and nothing else. A device that has compacted holds w3 but not
w2, so the restored cloud keeps w1 alive beside w3, and another device may later upload w2 after its successor. The
device now also sends its actor table with the live sequences. The authority retires what the device has seen
superseded, counts the dropped sequences as seen, and gives every device a staged catch-up across the repair.

### A recovery is atomic at any size

A prefix of a rewound device's upload is not causally closed. The first version buffered the upload in the leader's
memory and appended it with its repair, and gave up atomicity above 12 MiB.

| Option | Why not |
|---|---|
| A larger buffer | Memory and the size of one Raft entry follow the household's size |
| Append the parts as they arrive, and hide the log until the last | A device that disconnects halfway blocks its household until it returns |
| Spool to the leader's disk, then append in parts | A leader change halfway has the same effect |
| Staged records in the storage engine | Positions and markers depend on the log at the end of the upload, so the household would be frozen throughout |
| **Store the batches as private items, then append them while the log is hidden** | Chosen. The hidden phase needs no device, so it always ends. The upload is written twice |

The upload also became resumable and acknowledged. Before, nothing answered it until its end, so on a slow link the
device's 20 s timeout could restart it for ever. A session resumes a stored upload only if it has seen everything that
the earlier session had, which rules out an older copy of the store. Since the repair retires whatever the device has
seen superseded, the device now uploads live writes only.

### Deletes that only the lost log purged

The first version looked for evidence of a lost delete in the restored log's history, and the reference model exempted
what it missed. Without the exemption, seed 32 of the default 40 failed. Evidence cannot be enough: an item that was
inserted, deleted and purged within the lost log leaves none. The repair now presumes a lost delete and looks for
evidence against it:

- The lost log had itself flagged the puts to which it gave a position, so the device reports how far that went.
- If the lost purge horizon is at or below the fork, the restored log has every purged tombstone, and only their items
  are flagged. This is the usual case, since a purged tombstone is older than 50,000 others. The horizon then keeps its
  value. Before, any uploaded purge moved it to the head, which flagged the inserts of every offline device.
- Clamping read positions to the fork would have given one rule for both cases, but a device keeps its own copy of a
  write that it uploaded, so replicas would have differed.

### The key column is not compressed

The gate and the index read keys without values. Uncompressed, a record is ruled out for a key by one SIMD substring
search, and a row is skipped after three integers. The price is the key bytes on the wire, which the workloads count
as required bytes anyway.
