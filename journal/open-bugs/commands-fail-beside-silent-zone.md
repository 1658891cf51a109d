# Admin commands give up after two paused nodes, although the other four serve

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/operator/commands-fail-beside-silent-zone.py) shows it.

**Trigger.** The two nodes of one zone, adjacent in `cluster.toml`, get SIGSTOP. Every group has a leader.

**Result.** `pause-outbox` sometimes exits 1 with "cannot reach the node ...: no response in 10s". A repeat may succeed. In random runs `replace-node` and `restore --stalled-shards` failed so too, the latter three times in a row with four of six nodes paused.

**Cause.** In `AdminClient::call` (homestate-server/src/admin/client.rs) attempts of 10 s use up the retry deadline before every node has been tried.
