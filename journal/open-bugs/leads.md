# Leads

Suspected bugs with no script, model-labelled. Each comes from reading the code unless it says otherwise. The README has the
known issues, and `../bugs/` the limits of each fix.

## Sync and device store
- A reupload's last round, the outcomes at a hold's end and the list of contested ids have no size bound.
- An unsent transaction above 32 MiB that fd4c218 saved probably stays stuck.
- `Uploader::reserve_batch` restarts at byte 0 if each connection dies before `Welcome`. `ChunkWriter::delete_pending_copy` may lose a write at a repair.
- Markers may precede their value's transaction if a relay merged transactions.
- `sync` exits 0 if its repair lost only held actions. A repair that lost `repair/salvage` did not set `is_incomplete` (seen once).
- All confirmed records on a damaged page count as lost.
- A daemon whose disk is full keeps downloading. `File::try_lock` is unsupported on Android. mDNS drops the IPv6 scope id.

## Cluster, nodes and commands
- The WAL that is kept for a full follower has no time limit.
- Held uploads can exceed `max_bulk_bytes`. `list_later_keys` reads several snapshots. A paused follower that is short of space gets a needless snapshot.
- Delivery to 600 change streams took 2.5 s against 0.76 s on fd4c218 (one run, different build profiles).

## Backup and hold
- A shard restore compares the location's shard count only if a data shard stalled.
- An empty shard that an API client recreates before the metadata group is not marked as needing a backup until its restore reaches a location.
- Archived settings are not recovered if only the metadata group stalled. A missed move that could not mark the old location is not detected.
- `--stalled-shards` prefers the applied index to the longer log. `--keep` cannot free a full location.
- A restored cluster is refused at its second location. Some `restore --household` calls returned 404 (seen, not traced).
- From 0.1.0: a retried put with `replaces` gets 400 (seen once).

## Gate and clients
- A new leader records `unknown` after 4 s if the former one is paused or cut off. A repeated permit claim recomputes the expiry.
- A webhook's UTF-16 body that says "failed" counts as `succeeded`. A `Retry-After` is lost if the leader changes before it is stored.
- A late `Settle` can cancel or revert a write-off. The share stays reserved, so nothing is overspent.
- If a release and its `fresh_from` spend arrive in different rounds, the release may be granted back before the hold exists.
- The outcome and charge of a removed device's own executor apply when a peer relays them. An allowed report that follows a removed device's on a relay keeps that one's outcome and charge.
- During a rolling upgrade: an agreeing report that fd4c218 applied can be overturned, `Session.features` survives a change to an old leader, and an old relay may drop a value that a model replaced.
- `fresh_from` never awaits the other stores of the submitter's own device.
- A write with an outdated token, or by a named caller that has not read a delete, may contest a commit that its device had received.
- An open effect stream with `max_running=0` makes a sync with a matching held action time out. Each MCP write leaves a tombstone.
- A `has_more` cursor may exceed a header's limit. Any handler's result above 16 KiB is dropped.

## Missing tests
- The simulator changes no policy in a lost period, shrinks no batch limit, and compares the ledger with the charges only in some seeds.
- The backup model test drives the library, not the commands.
- No fixture has the Raft, proxy or enrollment frames of version 2.
- Not tried on the real programs: power loss, tombstone purges, S3 under faults, Kotlin and Swift under faults.
- `../replaced-tests.md` lists the checks that are not yet as strict as they should be.
- The scripts of the device's read errors covered SQLite's own reads, which the Rust tests do not reach. CI keeps one of them.

## Removed devices
- An outcome or overcharge that a removed device's own executor records still applies if a peer relays it.
- An allowed report that follows a removed device's report on a relay inherits its outcome and charge.
- The check of a removal that is reported late after a restore does not handle an upload that omits every earlier version.
