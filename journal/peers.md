# The peers in `bench/`

The targets are ratios to PostgreSQL in the same run, so a weak PostgreSQL would fake a gain. Each
peer got the cheapest design that still does the job. `bench/README.md` lists what each one omits.

## First comparison

Commit 8f712c1, before any speed work. Three 8-core AMD EPYC virtual machines each ran every system
once, one after another: three servers on two cores each, and all clients on the other two. The
machines differ in speed by about 1.6 times, so compare within a column. PostgreSQL 18.6, Loro 1.17,
Automerge 0.12.

| Server CPU per reconnect, ms | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| homestate, 3 copies | 11.1 | 13.3 | 8.1 |
| PostgreSQL, 3 copies | 41.3 | 43.3 | 26.3 |
| PostgreSQL without its checkpoint | 33.9 | 36.0 | 21.9 |
| Loro, 1 copy in memory | 4.9 | 6.3 | 4.8 |
| Automerge, 1 copy in memory | 134 | 191 | 100 |

Two earlier homestate runs, whose PostgreSQL failed to start, gave 11.6 (machine 1) and 9.7
(machine 3).

| Gate, 64 clients | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| homestate, commits per server CPU second | 859 | 686 | 1,296 |
| PostgreSQL, commits per server CPU second | 2,099 | 1,573 | 2,692 |
| homestate, commits per second | 846 | 783 | 1,269 |
| PostgreSQL, commits per second | 4,341 | 3,305 | 5,616 |

Both targets were missed at this commit. A reconnect cost 0.27 to 0.31 of PostgreSQL's CPU, against
a target of 0.1. The gate reached 0.41 to 0.48 of PostgreSQL's commits per CPU second, against 4.

homestate's servers used only about one of their six cores in the gate benchmark. Its clients are
real devices with a SQLite store, and two cores probably limit them, which leaves the servers little
to batch. With eight client cores on a shared and heavily loaded 32-core machine, one 5 s run of an
earlier commit gave 1,797 for homestate and 1,845 for PostgreSQL. A profile of the servers there was
flat: 43% in the kernel, led by context switches and wakeups; by thread, 39% in the workers, 37% in
Raft and 21% in the WAL.

## The published runs

Commit 1230cf7, release 0.1.0 (0f8d324) and PostgreSQL 18.6 ran alternately on one idle 32-core VM, three times each, with no wrong
answer and no failed run. [Measurements](measurements.md#020-against-010) has the runs. `storm-steady.toml` ran at scale 0.4 for lack of time. The VM waited
at most 5 s for its host's CPUs in a round, but 52 s in the last, which ended with the one run of `storm.toml`. That run's reconnect
and held decision p99 (116 and 115 ms) are worse than the release's on another VM (102 and 106 ms; 96 and 100 ms), and its online gate
p99 is better (7.1 and 10.6 ms against 9.0 to 9.3 and 12.8 to 13.7 ms). One run on another VM establishes neither change.

A trial on another 32-core VM alternated aeafb6a with the baseline, bba76eb. Its `storm.toml` run hit the trial's timeout and has no result.

| | aeafb6a | bba76eb | PostgreSQL |
|---|---|---|---|
| Gate commits per server CPU second | 5,915, 5,052, 4,887 | 1,897, 1,807, 1,753 | 3,644 |
| Gate commits per second | 7,601, 7,053, 6,952 | 5,773, 5,210, 5,164 | 7,437 |
| Gate p99, ms | 17.5, 18.9, 19.1 | 21.9, 24.1, 24.5 | 20.7 |
| `storm-capacity`, ms per reconnect | 4.38 | 5.03 | |
| `storm-steady` with the archive, scale 0.25 | 7.12 | | 38.9; 36.3 without its vacuum |
| The same at full scale | 5.85 | | 37.3; 34.4 without its vacuum |

A smaller scale raises homestate's figure more than PostgreSQL's: the ratio is 5.5 at 0.25, 6.1 at 0.4 and 6.4 at full scale.

## An earlier comparison with release 0.1.0

Commit fd2f302, 0f8d324 and PostgreSQL 18.6 ran alternately on one idle 32-core VM, three times each, with no wrong answer.
A reconnect of `storm-capacity.toml` cost 4.41, 5.30 and 4.64 ms, against 5.19, 5.77 and 5.36 ms for the release and 28.3, 31.5 and
28.1 ms for PostgreSQL. The VM waited 36 s for its host's CPUs in the release's second run, and at most 9 s in the others.

PostgreSQL's figure now includes its vacuum, which adds a fifth. The like-for-like ratio per reconnect, without it, rose from
4.4 to 5.1. On 8-core VMs at scale 0.2, commit 92170b4 and the release did not differ: 9.33, 9.01, 8.13, 8.77, 7.84 and 10.15 ms
against 10.47, 9.24, 7.52, 8.74, 8.96 and 7.52 ms.

**Wrong guess: the executor's gain of a third on the gate (`threads.md`) would show against the release.** The medians are 4,507 and
4,658 commits per CPU second, and the closed loop fell from 8,132 to 6,621 commits a second. `gate-cost.md` continues this.

## Choices and wrong guesses

| Choice | Why |
|---|---|
| Loro imports with `detach()` | The first version let the server compute the merged state: 40 ms per reconnect. A relay does not need that state, and without it the same machine measured 6.2 and 4.5 ms. The first number would have been a slowed baseline. |
| PostgreSQL stores one log row per upload, compressed by the device | homestate does the same. A row per write would add 1,000 heap and index inserts per reconnect on each of three servers. That variant was not measured. |
| `MERGE` with sorted, merged keys, under an advisory lock | An advisory lock writes no WAL, and with it the upsert needs no speculative insertion. |
| `ANY 1` of two standbys | It waits for two disks, as Raft does. Waiting for both would be stricter than homestate. |
| The checkpoint is counted, and also reported without | homestate's figure counts its own deferred flushes. |
| A gate client reads its keys before each action | The first version took all tokens once at the start. The gate scans the writes after a token's cursor, its own decisions included, so the cost grew with the run: 1,797 commits per CPU second in a 5 s run and 1,333 in a 15 s run (the machine's load also differed). An action planned long before its submission does pay that scan. |
