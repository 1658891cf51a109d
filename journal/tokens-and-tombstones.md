# Tokens of bounded size, and the age of tombstones

## Tokens

A token listed every actor with an unsynced write, and each one-shot command is an actor. After 4,000 such puts a `list`
took 784 MB, because each item's token had 12 bytes for each of them.

| Option | Result |
|---|---|
| Reuse an actor across opens | Unsafe: a copied store would reuse versions |
| Keep only the actors that wrote under the selector | A prefix token is still unbounded |
| Store each distinct vector under its hash | A read would write, and alternating puts and gets would store a quadratic amount |
| Treat all of this device's earlier actors as seen | Wrong for a copied store, which has the same device id |
| A journal of actors in the store; the token names a range of it and up to 16 actors | Built. About one row for each open, and only beyond 16 |

The range has a checksum of its rows, so another store cannot resolve it wrongly. There a key token falls back to comparing
versions, and a prefix token is stale. The range is resolved at submission, so the gate and stored actions are unchanged. A
token needs no generation of its own, because an epoch belongs to exactly one.

## Tombstones

A household kept max(50,000, items) tombstones, so deleting 200,000 keys put a phone that was away for 25 s behind the purge
horizon. Retention needs an age.

| Source of the age | Result |
|---|---|
| The delete's timestamp | A device's clock may be wrong by years |
| A system item with weekly marks, in shard time | Not built: a write and a lookup in the first round of every returning household |
| Weekly marks in the storage manifest, made at indexing | Built. No cost on the data path. A step counts for at most 30 days, so a wrong clock cannot age everything at once |

Replicas may disagree about ages, which is harmless: only the leader proposes a purge. The cost is that a household which
creates and deletes without pause holds up to a million tombstones for 90 days, where it held 50,000.
