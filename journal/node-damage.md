# Damage, cluster time and recovery after a removal

## A damaged household took its shard down

One flipped bit marked the whole replica as damaged, and a damaged replica neither voted nor acknowledged. With a second
replica on an empty disk, the shard had no quorum although the third was intact. Nothing read an idle household, so the
damage was found only when the snapshot's receiver rejected it, and the sender never learned why.

| Option | Result |
|---|---|
| Keep voting, and replace the shard by a snapshot under the same id | Not built. It keeps the quorum, but copies 200 households to mend one, and two replicas that are damaged in different households cannot mend each other |
| The leader proposes the household's content as Raft entries | Not built. The order is free, but the intact replica must lead, and 50 MB pass through every WAL |
| Stop flushing the household, and splice its buffered records onto a copy | Not built. An unrepairable household would hold back the checkpoint, and then fill the node's buffer |
| **Pull one household from any member; record its new frames meanwhile** | Chosen. No election, and the log and vote are untouched |

The copy must be no older than the start of the recording and no newer than the local state. The first is a field of
the request, and the second a wait before the last chunk.

A wrong guess: I expected damage on any number of nodes to be repairable if the parts differ. Seeds 36 and 50 of the
consensus simulation refuted that: the only replica that had applied the last three entries was damaged, the second had
an empty disk, and the third was behind the truncated log. That is two faults at once, and the shard stalls without a
wrong answer. The random schedule damages only its one victim; a scripted test covers two damaged replicas beside an
empty one.

The scrub reads through the page cache. Evicting what it has read would also evict the households that a storm is
using, so damage under a cached page is found only after that page has left the cache.

## Shard time moved in both directions

Each node kept its own maximum of the median, in memory. A new leader could be behind the old one, and two clocks that
were a year ahead for a second froze the time for a year.

| Option | Result |
|---|---|
| A time in each entry, per shard | Not built. An idle shard stores no time for weeks, so its bound after a restart is useless; a new shard and a node without the shard have none at all |
| **One time per node, in every packet header and WAL write** | Chosen. About 8 bytes per packet and write. The quorum argument holds because acknowledgements and votes are packets |
| Freeze until a lower median has caught up | Rejected: the gate's bounded waits use this time, and would not end |
| After a full restart, take the lowest clock that is past the stored time | Rejected: a machine with a dead battery resumes at its last stored time, so one such clock would hold the cluster back |
| Lower the offset by a tenth of each tick | Rejected on paper: peers' packets raise it again between ticks. A floor that itself advances at 90% has no such race |

No monotonic clock spans a stop of all nodes. 35 days is a guess at the longest outage that should need no operator; a
majority that is wrong by less than that at such a restart is followed.

## Shards without a leader after `remove-node`

Recovery covers the voters before the last change until the entry that clears them is known to be committed. That entry
was committed, but a commit index reached the WAL only with the next entry, which an idle group never gets. So after a
kill every replica waited for the removed node. `confirm-disk` did not help, because the failure detector presumes an
unmonitored node to be reachable. Both suspects from reading were involved, but `list_voter_sets` was right.

Inferring the commit from the replies (all voters hold the entry) was rejected: it is Raft's figure 8 again. The commit of
a membership is now written at once, and `healthy` waits until every ready voter has acknowledged that write.

## A slow snapshot started again without end

The log was truncated past the snapshot at four times `retained_log_bytes`. The recipient now pins the log while its
transfer runs, and afterwards while its lag keeps shrinking. A full disk releases the pin.

## The storage model test failed at random

The harness repeated an append from before a household's deletion, whose first position matched the recreated
household's head by chance. The log then held sequences that no authority produces. An authority has one append in
flight, and Raft applies each entry once, so the store cannot do that. The harness now repeats every other append,
creations of a deleted household included.
