# Consensus

All timings are from one 32-core VM that other builds and tests kept at a load average of 40 to 145. One binary measured six times gave 2.5 to 3.4 ms per commit, and a bare 50 ms sleep cost 80 us of CPU per wakeup. Counts of system calls and packets are more reliable than the times.

## The library

`raft` 0.7 with `protobuf-codec`. It builds with the `protoc` that `protobuf-build` bundles, and keeps payloads as `Bytes`. `prost-codec` was not tried. Messages cross the wire as our own `postcard` types and membership entries are appended directly, so protobuf 2 decodes nothing.

Raft instances are never ticked. That solves three problems of the library at once: it has no hibernation, its election timeout uses a thread-local generator, and its heartbeat carries a commit index that panics a follower with a rolled-back log. Read barriers are our own message pair for the same reason, and because the library's heartbeat reply makes the leader send more data to a follower that is catching up.

## Recovery with membership changes

The design's rule was modelled without membership changes. Three additions came from reasoning about them:

- A candidate that does not know that a voter change is committed can win among the old voters. So a membership keeps `previous_voters` until the next membership entry, and recovery covers both sets.
- Only logs that can campaign count toward the log floor, or a learner with the longest log blocks every election. That is safe only if no entry follows a voter change before it is applied, so the leader holds proposals meanwhile.
- A removed replica leaves a tombstone. Otherwise an old disk whose whole group has moved hears only "no state" and considers itself recovered.

An empty disk cannot tell a new cluster from a lost disk. The first election therefore waits until all initial voters exist, and the cluster map lists the groups that may be created from nothing.

## What the simulation found

The driver's tests passed at the first attempt. The seeded simulation then found these, all of them stalls or leaks. It has found no lost or divergent entry.

| Symptom | Cause |
|---|---|
| An idle follower never became ready after a pause | The library leaves probing only when the matched index grows. |
| 53 of 100 seeds never healed | Only a ready leader sent snapshots, but it needed that follower to become ready. |
| A removed follower stayed forever | It missed its removal, and the leader's list still named the shard. The list now has the membership version. |
| Data with no replica | A crash between a snapshot's installation and the WAL write. |
| A new group never started | A term 0 reply was kept although its sender had moved on. |
| Equally slow disks traded leaders | A peer's minimum over 8 syncs lags. The comparison now uses its latest sync. |

After the fixes, seeds 0 to 2,099 and 10,000 to 18,999 passed, with ticks of 50 ms. With the final ticks of 100 ms, seeds 0 to 99 passed.

To test the tests, each rule was disabled in turn, with 200 seeds and the scripted tests:

| Disabled | Failing seeds | Scripted test fails |
|---|---|---|
| Sync before acknowledging | 119 | no |
| The recovery query | 76 | yes |
| The log floor | 38 | yes |
| The barrier's quorum | 4 | yes |
| Replacing the floor | 3 | no |
| Adopting the term | 0, and 1 with the final ticks | yes, once one was written for it |
| Resetting a restarted follower | 0 | no |
| Dropping replies to an earlier boot | 0 | no |
| `previous_voters` | 0 | no |

The last three now each have a scripted test that fails without the rule:

| Rule | Test | Without the rule |
|---|---|---|
| Resetting a restarted follower | `follower_that_was_rolled_back_by_many_entries_catches_up_and_counts_again` | The library ignores acknowledgements below the matched index, so each lost append costs a timeout. One lost entry, as in the older test, fits in the probe. This is liveness only: the follower's floor includes the leader's log. |
| Dropping replies to an earlier boot | `vote_for_an_earlier_boot_elects_nobody` | A delayed vote request from before a rollback elects the candidate. No lost entry was constructed from this, because the floor seems to cover it. The rule is one comparison, and stays. |
| `previous_voters` | `recovery_waits_for_a_removed_voter_that_can_still_campaign` | Recovery completes without a removed voter that may hold this replica's vote. The test checks the wait, not the two leaders that could follow. |

## A quorum of answers is not enough

Working out what the reset protects showed that the design's rule loses a committed entry with five voters. The leader and follower A hold an entry. A returns with an old disk, and recovers from B, C and D, which intersect every quorum but lack the entry. B then acknowledges it, and the leader commits on A's earlier acknowledgement. The leader and B fail, and A, C and D elect a leader without the entry. A vote has the same flaw. Over a million random seeds had not produced this; the script (`acknowledgement_that_a_rollback_undid_loses_no_entry_among_five_voters`) did at once. With three voters the quorum is both others, so the default was safe, except in the moment of a voter change.

| Option | Outcome |
|---|---|
| Also require the leader's answer | Rejected: a silent candidate can hold a vote in any higher term. |
| Make the voters that answer raise their term | Rejected for the same reason. |
| Carry every voter's known boot id in each acknowledgement and vote | Keeps the availability, but that table must itself survive rollbacks. Not built. |
| Hear from every other voter | Chosen. With five voters and one dead node, a restarted replica now stays out, and a second one stalls the shard. |

Two majorities of one even set share two voters, so the old rule was kept there at first. That was wrong too: see [witnesses](witnesses.md).

## The WAL: raft-engine against our own segments

`raft-engine` 0.4 with compression off is at commit 0e64154. Three alternating runs of `commit_cost` each, as CPU per commit over three nodes:

| Entry, clients | raft-engine | Segments |
|---|---|---|
| 400 B, 1 | 627, 875, 751 us | 710, 821, 768 us |
| 400 B, 64 | 68, 59, 62 us | 65, 63, 58 us |
| 130 KB, 6 | 1.1, 1.1, 1.0 ms | 1.1, 1.1, 1.2 ms |

The guess that a plain WAL would be faster was wrong: syncs and wakeups dominate both. It was kept for other reasons. A quiet node holds 12 MiB, where `raft-engine` frees files only above its purge threshold; a failed sync is retried, where `raft-engine` panics; and corruption leads to a rebuild.

CPU per write and sync of 128 KiB on ext4, two runs: appending 195 and 373 us, overwriting 103 and 118 us, overwriting with `O_DIRECT` 92 and 68 us. So segment files are reused. `O_DIRECT` was left out at first, because a follower's catch-up then reads from the disk on the Raft thread.

### Direct writes

A group commit is now one `pwrite` with `O_DIRECT` and `O_DSYNC`. A catch-up relies on the kernel's read-ahead, and its delay to the Raft thread was not measured. On an 8-core VM, ext4 without a journal, CPU per durable write in us, two runs beside other work:

| File | 4 KiB | 128 KiB | 128 KiB from a huge page |
|---|---|---|---|
| Buffered, growing | 132, 114 | 219, 226 | |
| Buffered, reused | 67, 62 | 91, 89 | |
| Direct, growing | 130, 103 | 140, 163 | 114, 103 |
| Direct, after `fallocate` | 86, 107 | 105, 116 | 98, 119 |
| Direct, reused | 58, 66 | 77, 65 | 58, 65 |

**Wrong guess: direct I/O makes a small commit cheaper.** Its cost is the number of disk requests: the data, the flush, and the inode if the file grows. `fallocate` does not remove the third. So a small write that extends its file writes 128 KiB of zeros with it. The first use of the huge page took several milliseconds on this VM, once per process.

`commit_cost` for 2 s from an empty directory, in a development build, three alternating runs, CPU per commit over three nodes:

| Entry, clients | Buffered | Direct | Direct, with the zeros |
|---|---|---|---|
| 400 B, 1 | 848, 790, 1,200 us | 744, 1,000, 1,200 us | 683, 1,000, 1,100 us |
| 400 B, 64 | 85, 94, 100 us | 77, 102, 90 us | 78, 88, 82 us |
| 130 KB, 6 | 1.1, 1.2, 1.4 ms | 1.0, 1.0, 1.1 ms | 1.0, 1.0, 1.1 ms |

## CPU

The profile is flat: `fdatasync` is 34% of a lone small commit, context switches about 20%, and the protocol under 5%. So the only lever is the number of wakeups and system calls.

| Change, alone | Effect |
|---|---|
| Ticks of 100 ms instead of 50, aligned to the system clock | Idle CPU of three nodes fell from 42, 43, 31 to 16, 14, 11 ms per second. Simulated failover went from 396 to 404 ms, with early pre-votes now answered at the recipient's own timeout. |
| A 128 KiB buffer under TLS, and no limit on the TLS write buffer | 27 to 4.5 `recvfrom` calls per 130 KB commit. No visible change in CPU. |
| Plain tasks instead of a `LocalSet` | 11.7 to 8.3 `epoll_wait` calls per commit. No clear change in CPU. |

With all three nodes pinned to one core and 200 clients sending 130 KB entries for 15 s, there was no election.

Considered and not built:

- Syncing on the Raft thread saves two wakeups per node and commit, but one stalled sync would stop heartbeats and cause elections.
- Sending to the third replica in batches saves up to a third of the syncs, but a commit would wait for one particular follower instead of the faster of two.

## Steps of cluster time

| The median | Cluster time |
|---|---|
| Steps ahead by up to 10 minutes | Follows at once. A step of over 1 s goes only as far as the clocks of half of all members |
| Is further ahead after all nodes were stopped | Steps by up to `max_downtime_ms`, an hour, to the earliest clock heard, once a majority has started. The rest needs that clock's correction, or `cluster confirm-clock` |
| Steps back by up to a day | Runs at 90% until the median has caught up |
| Steps further | Continues with the monotonic clock, and sets `homestate_clock_error_seconds`, until the median returns or `cluster confirm-clock` accepts a step ahead |
