# The event feed

**Problem.** The cloud service needed one stream per household to follow changes, and polled for the outcomes of actions. At 2 million
households it needs one feed whose cost follows the events, that survives leader changes, replica moves and added shards, and that keeps a day.

## Where the events are stored

None of the rejected options was built. The reasons come from reading the code.

| Option | Why not |
|---|---|
| Read the archive's segments | A cluster without an archive would have no feed, and every consumer would download every value |
| An index of each household's last Raft index, with events read from its log | No index gives the household's position at an older cursor, compaction drops the held record of a decided action, and each event is a cold read |
| The leader publishes archived events in Raft entries of their own | Below saturation each commit would cost a second entry, which doubles the gate's CPU time |
| Files of their own beside the storage engine | They need a second commit point, a part in each snapshot, a scrub and a repair. A replica that backfills from peers loses events when all three move |
| **Two segments per shard, stored as households with reserved suffixes** | Chosen. Checkpoints, snapshots, the scrub and repairs needed no change. The price is an index of keys that nobody reads |

A segment's first offset and day are packed into its epoch id, so the catalog has no new field and a poll of an idle shard does no I/O.
A first design numbered events per segment. A consumer at the end of an idle shard's old segment would then have been reset by two events
around midnight, so offsets continue across segments.

## Who derives them

The leader compares each written action record with the one before the round, and proposes the events with the append. Deriving them from
the written value alone is cheaper, and wrong: a device's concurrent version may carry a report that the merge discards.

## Reading

- A page stops at the first event whose household is not archived through it. The leader never requests a flush for the feed, because a
  waiting consumer would otherwise raise a node from 1 to 40 segments a second.
- A partition is a set of shards. Hashing households would make every consumer read every shard.
- A waiting request does not long-poll each leader itself: cancelling the losers would close a TLS connection per node and page. All
  requests on a node share one wait per leader.
- A shard without a leader makes an empty page an error. Otherwise `has_more: false` would claim that the consumer has caught up.
- The restore of one household resets its shard's consumers too, because its events were omitted while it was deleted.

The pending effect of a removed device reads as `unknown` without a write. So the round that removes a device reads the household's action records once,
to derive `action.finished`. An index of pending effects would cost each commit a write.

**Known imprecision.** The events of a deleted household stay on disk, unreadable through the API, until its shard has had events on two later days.

## Measurements

One run of a development build on a busy machine, with three nodes, 24 shards, 500 households and no archive. One Python consumer read 60,000 stored events at
143,000 a second in pages of 1,000, and at 234,000 in pages of 10,000. At 200 actions a second, an event followed its action's answer by 4.6 ms at p50 and 12 ms at
p99.

Release builds on a busy machine ran 12,800 actions of the service in 32 households, on three nodes. 1abc3f2e took 767, 664 and 685 µs of server CPU per
action, and a build with the feed 942, 833 and 811: 22% more. That build has many other changes. In one profile of it, deriving events had 1.8% of the samples
and appending them 1.5%. The storage writer rose from 1.3% to 2.1%. Their larger Raft entries and their indexing were not isolated, so the
limit of 5% is neither shown nor refuted, and most of the 22% is unexplained.
