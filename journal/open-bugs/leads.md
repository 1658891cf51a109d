# Leads

Suspected bugs with no script, model-labelled. Each comes from reading the code unless it says otherwise. The README has the
known issues, and `../bugs/` the limits of each fix.

## Sync and device store
- A reupload's last round, the outcomes at a hold's end and the list of contested ids have no size bound.
- An unsent transaction above 32 MiB that fd4c218 saved probably stays stuck.
- `Uploader::reserve_batch` restarts at byte 0 if each connection dies before `Welcome`. `ChunkWriter::delete_pending_copy` may lose a write at a repair.
- Markers may precede their value's transaction if a relay merged transactions.
- A repairing `sync` exits 0 with `is_incomplete`. All confirmed records on a damaged page count as lost.
- A daemon whose disk is full keeps downloading. `File::try_lock` is unsupported on Android. mDNS drops the IPv6 scope id.
- A device that is repaired twice during a hold can be listed in `incomplete_reports` with no loss (seed 101075 at 141a669).

## Cluster, nodes and commands
- An empty disk that hears a superseded node first adopts its map. A restarting peer forgets a reissued node's generation until it is committed.
- One node's boot clock jump may move cluster time (`raise_time`). Forward clock steps age tombstones. `cluster status` can be healthy while the gate waits for clocks.
- `safe-to-stop` during another voter's SIGTERM delay; no time limit on the WAL kept for a full follower; EIO during WAL replay.
- Held uploads can exceed `max_bulk_bytes`. `list_later_keys` reads several snapshots. A paused follower that is short of space gets a needless snapshot.
- Delivery to 600 change streams took 2.5 s against 0.76 s on fd4c218 (one run, different build profiles).
- A command's confirmation may count map versions that are not durable. `MoveNode` ignores an edited zone or weight. A creation under faults rarely returns 404.
- With only the leader's listening port cut, a follower accepted no write for 60 s (1 of 2 runs on fd4c218).

## Backup and hold
- A late PUT may lower a stream's length. `verify-backup` reports false damage beside a prune. Staging files of a killed process stay.
- Archived settings are not recovered if only the metadata group stalled. A missed move that could not mark the old location is not detected.
- `--stalled-shards` prefers the applied index to the longer log. `init --from` an outdated directory reuses node ids. `--keep` cannot free a full location.
- A restored cluster is refused at its second location. Some `restore --household` calls returned 404 (seen, not traced).
- `audited_position` has no generation. `contested` can miss a write that is uploaded after the submitter's report.
- From 0.1.0: a service action held for `fresh_from` is 404, a retried put with `replaces` gets 400 (each seen once), and `past_charges` starts empty.

## Gate and clients
- A new leader records `unknown` after 4 s, while the former may send for 10 s. A permit claim recomputes the expiry.
- A late `Settle` can undo a write-off. An offline report's larger `charged` may replace the executor's.
- During a rolling upgrade: an agreeing report that fd4c218 applied can be overturned, `Session.features` survives a change to an old leader, and an old relay may drop a value that a model replaced.
- Cancelling on the original of a copied store may answer "cancelled" after the copy ran the action, and that original satisfies `fresh_from`.
- Two devices with one request id block reports and refunds. `user:password@` in a webhook URL is dropped. The last owner may be removable.
- `submit --offline --exec` through a connected daemon commits anyway (seen). Pipelined MCP calls may renew a read early. Each MCP write leaves a tombstone.
- A `has_more` cursor may exceed a header's limit. A Python result above 16 KiB is dropped. `iterate_items` records unconsumed items as read.

## Missing tests
- The simulator changes no policy in a lost period, shrinks no batch limit, and compares the ledger with the charges only in some seeds.
- The backup model test drives the library, not the commands. The rolling upgrade from fd4c218 is not in CI.
- No fixture has the Raft, proxy or enrollment frames of version 2.
- Not tried on the real programs: power loss, tombstone purges, S3 under faults, Kotlin and Swift under faults.
- `../replaced-tests.md` lists the checks that are not yet as strict as they should be.
- The scripts of the device's read errors covered SQLite's own reads, which the Rust tests do not reach. CI keeps one of them.
