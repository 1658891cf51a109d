# Operator procedures: one source for settings, revocation, and repeatable commands

An audit ran the documented procedures with default settings. `add-node` took its id from the local `nodes/` directory and
stalled every shard. An added node had no webhooks, and 10 of 40 bookings became `not_run`. The token rotation gave 401 for
both tokens in 42 of 90 cases. A removed node kept relaying. All had one cause: a local file stood in for the cluster.

Nothing here was chosen by a measurement. The alternatives were rejected by reasoning and never built.

## Webhook targets

| Option | Why not |
|---|---|
| Move the targets and their secrets into the cluster map | Every released `node.toml` would be ignored or need an import, and the outbox would have to reload |
| The first node to start records a digest, and a command changes it | Editing `node.toml` and restarting, the documented way, would stop every webhook |
| The last edited configuration wins | The first restart of a rolling change would leave one node fit to lead |
| The majority of a shard's replicas, or of all nodes | Growing from 3 to 7 nodes with empty configurations would vote the targets away |
| **The majority of the nodes that had the previous digest** | Chosen |

Declining leadership is only a preference in the consensus layer: a node still leads if no other can. So a node that
differs also pauses its outbox, and that check reads its own digest without waiting for a report to commit. A cluster with
no webhooks writes no record.

## Tokens

The 401 for both tokens came from checking twice: at the receiving node and again at the leader. Removing the second check
repairs the old procedure, but a client must still guess which node has which token. So the accepted hashes are a record of
the map, two during a rotation. The record is written by the first rotation, not at the first start, because a seeded record
would make the old procedure leave the old token valid without a word.

## The device issuer

| Option | Why not |
|---|---|
| Accept the old issuer for renewals | The thief renews a forged certificate |
| Sign each issuer with the root, and send chains | Changes every stored credential, and a renewed device still cannot tell an old honest peer from a forged one |
| **Authorize by the key hash in the household's device list** | Chosen. Enrollment already stored it |

The same rule readmits the devices whose certificates expired in 1970. No choice of verification time could: such a
certificate ends before it begins, in 1975, and the verifier rejects it for that.

The new key travels in the map, which every node stores beside the data that the key protects. A revocation is committed
before it, so no map has the key without the revocation. Backups used to copy every record, and now copy a fixed list.

## A removed node

It stays up, closes its device port and fails `/healthz`. Exiting would make the service manager restart it without end.
It learns of its removal from the one frame that a peer's listener ever sends.

Wrong guess: that refusing it at once was harmless. A node that was asked to remove itself never got the reply, and timed out.

## Repeating a command

Whatever a command chooses at random (a device key, a token, a household id, loopback ports) is durable before the cluster
sees it, and the cluster treats a second request with that value as the first. The tests kill each command after delays
that grow by half until it ends by itself. That found that a repeated `household delete` failed with 404.

`join` keeps one key for each invite and tries the older ones first. With one key for the directory, a second invite with
another role would have been refused for good. With a new key for each invite, a replaced invite would leave a dead device.

## Procedures in the simulator

The simulated operator acts on the production status, under load and beside a dead or paused node.

| Finding | Seeds that failed | Fix |
|---|---|---|
| A leader lists a restarted voter as ready until it notices the restart, so `safe-to-stop` allowed a second stop | 40 of 300 with `rolling-restart` | The voter's own report must agree |
| A first voter of a shard that had not started was safe to stop | 2 of 2,000 | It is not |

Left: a node that dies between the check of `add-shards` and a new shard's first election stalls that shard. The command then
exits 1, and `confirm-disk` on the other voters starts it. Choosing other voters automatically is unsafe: an emptied disk beside
the dead node looks the same.

The unit file ran once under `systemd --user` with a command that fails at once: 11 starts in 14 s, and 5 without
`StartLimitIntervalSec=0`. That needs root and a control group, so CI only checks the setting.
