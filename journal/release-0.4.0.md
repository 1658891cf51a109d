# The targets of 0.4.0

Which of the release's targets are met? The verdicts are model-labelled. Each link has the figures and their method. Most rest on one run, and
[the comparison with earlier releases](cost-of-0.4.0.md) precedes the last fixes of admission and catch-up.

| Area | Target | Verdict |
|---|---|---|
| Losses | No script loses data or gives a wrong answer | Missed: no [known issue](../README.md#known-issues) has rank 1, but several give a wrong answer |
| | Seven safe defaults | Met, except that two anonymous HTTP clients are one writer, and a copied store can miss `contested` |
| | 100,000 new seeds pass with every feature | [Missed](simulator.md) |
| | The redesigns remove more source than they add | Not shown: the ledger and the archive about cancel out, and the other two were not counted |
| Structure | No import cycle between the core's layers, and one table of operations | Met |
| | No type has over 60 methods | Missed by ten, among them `Store` (183, private ones included), `Device` (100) and the simulator's `Household` (201) |
| | A real field for each side channel | Missed for delegation and acknowledgements |
| | A README of 900 words, and 30,000 in `docs/` | Met |
| | CI within 25 minutes with every platform | Met with a warm build |
| Outages | The criteria of `dead-sessions`, `outage-restart` and `region-loss` | [Met](gate-tail.md#the-workloads), except that gate p99 before the region's loss depends on the seed |
| | No online gate wait over 2 s when a region is lost | Met in the workloads and the stand-in, and [missed](../docs/scale.md) with 350,000 devices or more |
| | At most 400 ms with one node killed | Met |
| Density | Rebuild, backup, restore, webhooks, idle CPU and memory at 100,000 households | [Met](dense-nodes.md) |
| | Large rebuilds at 70% of the disk | Missed |
| | 300,000 and a million devices return in two minutes, with no violation and held decisions within 3 s | [Met](time-table.md) |
| | 90% of the peak at five times overload; 180,000 connections on a node | Missed; untested beyond 19,000 |
| Speed | Ten times PostgreSQL's reconnects; three times its commits per CPU second; twice its commit rate; 4 ms; six times one core on eight | [All missed](../docs/performance.md) |
| | A household's week in 6 CPU s and 150 MB | [Met without its erase](steady-state.md), and narrowly missed with it |
| | Two round trips | [Met with TCP Fast Open](round-trips.md) |
| | The tail's workloads | Partly met. `storm` misses its latency targets, and its tail is [longer than on 0.2.0](storm-tail.md) |
| | The device | [Met](device-syncs.md) for the syncs of a `get` and an escrow action. The other rows are missed, and `recall` was not timed again |
| Family | At most 3% for an action that uses none of it | Missed: [the audit trail](gate-time.md) costs 10 to 15% |
| Privacy | A watch's storage and join | Met; the join was timed without the link's delay |
| | A watch moves at most 1.5 times its changes | Met against their raw size, and missed against their compressed size |
| | At most 3% without scopes, and 10% with leaves | Not isolated, and [missed](reconnect-accounting.md) |
| Backend | The feed's 5% of the gate's CPU time | Neither shown nor refuted |
| | Search in 20 ms | [Met for rare words](search.md), and missed for a word in most items |
| | A container image and a StatefulSet | Linted, and never run as containers |
| Platforms | TypeScript, asyncio, Swift, ARM and Windows | [Tested](../docs/platforms.md), the last two under emulation |
| | Android, iOS and watchOS | Type-checked, except with 32-bit pointers, for which `ring` 0.17.14 does not compile |
| | The browser | Not built |

## Installing

| Check | Result |
|---|---|
| `cargo install --git`, and `pip install` from a git URL | Worked |
| `npm install` from a git URL | Failed: npm 11.19 parses `#path:`, and drops it once it has resolved the commit. The root now has a manifest. A nested `.gitignore` then kept the built files out of the package |
| The Python source distribution | Failed, because the workspace's `[patch]` named a crate that it lacked. `include` cannot reach a sibling directory, so that crate is now a dependency for no platform |
| An import, a policy, an action and `node.toml`, in 124 forms such as CRLF, a byte-order mark and trailing commas | Each gave the same result, or an error that names the cause |

## Windows

The first run under Wine failed 18 of 75 unit tests. A rebuild renamed its result over the database that it still had open. A repeated unlock is an error there. A guard's
creation time changed, which a rename can also cause on NTFS, so the guard uses the file id alone. Wrong guess: Debian 12's Wine 8 would do. It lacks `bcryptprimitives.dll`, which Rust's standard library imports.

A VFS in Rust, with in-process locks and no `-shm` file, would have behaved as on Unix. It was not built, because SQLite's own WAL locks are better tested.
From reading, a virus scanner that holds the guard's file can fail its rename, and with it that call.
