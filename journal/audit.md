# Release audit

Three independent reviews of the promises, the final one first. Each reviewer was a language model that wrote none of the
code that it reviewed, so every verdict here is model-labelled.

## Method

| Name | What it does |
|---|---|
| Fleet | `every-feature.toml` with a new seed, 3 to 5 servers, up to 25 times the history, more actions, and 18 random faults that may overlap, in 30 s: kills, power loss, pauses, partitions, slow disks, dropped replies, an empty disk and devices' power loss. The history checker judges it |
| Commands | Five devices, two with a daemon, run the real command line against `cluster up`: puts, causal reads, gated counters, idempotency keys, offline spends, cancellations, resubmissions and peer syncs. Daemons are killed, and 15% of the submissions and syncs get SIGKILL within 40 ms. Nodes are killed, paused, and return with old or empty disks. One variant restores and copies stores, and another restores the cloud. It has its own checks, which share no code with the history checker |
| Contracts | 23 scripted commands with expected answers, without faults |
| Machines | [Six servers under real faults](real-machine-faults.md), judged by the history checker |
| Simulator | [New seeds](simulator.md) |
| Tests | Only the repository's own tests. The audit added no check |

The first three are scripts outside the repository. Each bug in the store has a test in it.

| Runs | At `8f4d4ad`, after bugs A to C | At `fb4c4fd`, after the last fix |
|---|---|---|
| Fleet | 7 of 9 pass | The same 9 pass, and 26 of 28 new ones. Two were aborted |
| Commands, 40 s each | 48 of 48 | 60 of 60: 41,674 actions, 464 restored or copied stores, 103 cloud restores |
| Contracts | Pass | Pass |
| Machines | No finding | No finding |
| Simulator | 1 of 1,000,000 seeds fails: bug D | 1,000,000 new seeds pass |

The two fleet failures at `8f4d4ad` were the runner's. It read a new device's share before that device had received the budget, and
recorded the correct "not found" as a failed read. `8c1cf70` records a share of 0 instead, but only while the device does
not show its own enrollment, which follows the budget in the log. That race has no test of its own.

In the two aborted runs (seeds 311303 and 312203) a server could not listen, because its port was in use. No history was
checked, and they did not run again. The launcher takes ports from 10,000 to 31,999, below Linux's default ephemeral range,
but those machines use 16,384 to 32,767, so an outgoing connection probably had the port.

## Promises

| Source | Promise | Checked by | Result |
|---|---|---|---|
| P1 | A saved write is never lost, and reaches every replica | Fleet, commands, machines, simulator | Holds |
| P1 | Concurrent writes are both kept and flagged | Fleet, contracts, machines, simulator | Holds |
| P2 | Causal order, atomic transactions, and a device's own writes | Fleet, commands, machines, simulator | Holds |
| P2, library | A completed sync has delivered what the other side held | Fleet, machines, simulator | **Bug D**, fixed |
| P3 | A gated action commits only on current reads | All five | Holds |
| P3 | An effect runs at most once, and one action commits per idempotency key | Fleet, commands, machines, simulator | Holds |
| P4 | Offline spending stays within the escrow, and all spending within the limit | All five | Holds |
| P5 | An unmet contract is held or refused. Reads and writes work offline | All five | Holds |
| P6 | An action whose contract is met commits | Fleet, machines, simulator | Holds |
| Contracts | A decision is final, and a refused action has no effect | Fleet, commands, machines, simulator | **Bugs A to C**, fixed |
| Contracts | Every held action is decided, and every effect gets an outcome | Commands, simulator | Holds |
| Contracts | Policy, grants, `writers`, `fresh_from`, expiry, a handler's exit codes, and removal | Contracts; expiry and removal also simulator | Holds |
| Contracts | A webhook is sent at most once | Simulator (a model of the dispatcher), tests | Holds |
| Escrow | The ledger equals the charges, through splits, revocations and periods | Commands, simulator; periods in fleet | Holds |
| Escrow, library | A restored or copied store repeats no effect and spends no share twice | Commands, simulator | Holds |
| Fault model | Servers crash, lose power, pause, are partitioned, or have slow disks | Fleet, commands, machines, simulator | Holds |
| Fault model, consensus | An old or empty disk catches up before it votes | Commands, simulator; empty also fleet and machines | Holds |
| Fault model | Wrong clocks on devices, and on a minority of servers | Fleet, machines, simulator | Holds |
| Fault model, storage | Full disks and damaged files | Simulator, tests | Holds |
| Backup | After a cloud restore the gate is held, and devices upload what it lost | Commands, simulator | Holds |
| Sync | An interrupted sync resumes, peers relay, and a purged delete never returns silently | Fleet, commands, simulator | Holds |
| Operations | Nodes and shards are added, drained and replaced under load | Simulator, tests | Holds |
| Guarantees, HTTP API | Households are isolated, requests need a token, and bad input changes nothing | Tests | Not audited again |
| README, command line | Size limits, file encodings, a second process, a newer format | Tests, and the earlier reviews below | Not audited again |
| MCP, console, bindings | A model cannot forget a read or weaken a contract. Stored text is never parsed as HTML | Tests | Not audited again |
| Storage, library | Disk and memory follow live data, and a deleted value is erased in 7 days | Tests | Not audited again |

## Bugs found and fixed

A to C need a store that is restored from a backup that lacks an action's submission or sending. The simulator
resubmits no such action, which is why millions of seeds missed them. Each test fails without its fix.

| | Bug | Fix and test |
|---|---|---|
| A | An action that was cancelled offline committed and ran when it was resubmitted. The guard listed the cancellation, but it was applied only to actions that the backup held | A submission looks it up. `cancelled_action_stays_cancelled_when_resubmitted_to_an_earlier_backup` |
| B | A restored store refused an action that the gate had committed and whose effect had run: as `cancelled`, as `unavailable`, or by its outdated policy. A caller would plan again and pay twice (found by reading the code of A) | It leaves those decisions to the gate. `restored_store_does_not_refuse_an_action_that_the_gate_has_committed` |
| C | B remained if the store had only sent gated actions since the backup, because the guard then showed no restore | The guard advances before the first action that an open store sends. `guard_detects_a_restore_that_lost_only_the_sending_of_an_action` |
| D | After a cloud restore, a peer sync could complete without delivering anything ([one seed in a million](simulator.md#the-audits-two-millions)) | It fails, and names the restore. `peer_sync_fails_if_the_logs_diverge_after_hello` |

Options for `on_unavailable: refuse` in B. A refusal may be false, and a hold may run days later an action that the caller
wanted now or never. It is an error, and nothing is stored.

Options for C. A guard write for every send would also cover a snapshot of an open store, but adds a disk sync to every
gate request. One write per open covers every backup that the documentation allows.

## Changes since `c5d0ed8`

| Change | Verdict |
|---|---|
| `160b9b0`, `f65cb8b`: an upload behind `Hello`, earlier elision | Safe. After `Diverged` the authority drops everything until the next `Hello`, and a repeated batch is filtered by version |
| `952429f`: a step takes messages while it runs | Safe. It keeps their order and stops at a response |
| `96a2037`: the cached deadline and system values | Safe. Only a hold adds a barrier or a reservation, and the values are keyed by version and last one round |
| `f6d3b2a`, `98b093a`: Raft membership | Safe. A new nonce discards earlier answers, and the commit index advances only to an entry with the same index and term |
| `0e95716`, `c4ccfde`: the handshake's first byte, output by reference | Safe. The byte stream is unchanged. A node that stops just after that byte delays a hedge by 5 s |
| `72b19b3`, `a7926ac`: restores | Safe, and their tests only add cases |
| `c903b39` and its test | As strict. The shortcut can only refuse. The test now performs a restore, and fails when the shortcut ignores that |
| `160b9b0`'s change to `upload_that_arrives_during_a_reconnect_…` | As strict. Its assertions are unchanged, and its race needs a backlog that waits for `Welcome`. With the old setup the catch-up ends a round trip sooner, behind no fragment |
| `8df05b5` | **Weaker**, and justified. It accepts a `duplicate` refusal whose commit a restore may have lost, which no history can tell from a needless one. Both actions must precede the restore, and two negative cases bound it |
| `22f591a` | Stricter |
| `8d2fd93`, `c0ce89f`: a clock that goes backward | Safe. The opposite case remains, as a condition of a cloud restore in the [fault model](../docs/guarantees.md#fault-model) |
| `c0ce89f`'s tombstone retention in the simulator | **Weaker**, and justified. The outbox's tombstones do displace a user's, so the old count was false. It affects only seeds that retain one tombstone |

## Left as it is

[What is not promised](../docs/guarantees.md#what-is-not-promised) has the limits that users need. Beyond those:

- `fresh_from` counts from the gate's first receipt, which is stricter than the design's "first submitted".
- An expired action reads as `held` until its device reaches the gate. It never runs.
- On a restored store, `action explain` answers `unavailable` where `submit --offline` returns an error.
- The automatic ports of `cluster up` and the fleet runner assume the default ephemeral port range.
- The design says that a shard's clock never moves backward. It can, across a change of leader.
- The audit's own fixes, and its change to the fleet runner, had no second reviewer.
- Not checked: torn writes, a real webhook target or S3 under faults, a restored store together with a restored cloud,
  platforms other than Linux, and the published timings.

## First review

It drove the real command line against `cluster up` with scripts written from the design, and read the contract, escrow,
gate, token, action, outbox, membership and HTTP authentication code. The scripts ran again after the fixes, at `d5677ed`.

### Bugs found and fixed

| | Bug | Cause | Fix and test |
|---|---|---|---|
| 1 | P3: back up a store, spend offline, restore, resubmit the `request_id`: the effect ran twice and was charged twice | The only duplicate record was in the store | The guard lists the last 500 local and escrow commits. `local_commit_that_a_restore_has_lost_does_not_run_again` |
| 2 | Without a daemon, a store with 2 MB of live values reached 65 MB after 120 overwrites, and kept growing | A pass cleared the reclaimable count at its start and ended with its process. The existing test ran the maintenance loop itself | The count is cleared at the end, and closing completes the pass: 1.7 MB in the same run. `disk_use_follows_live_data_without_a_daemon` |
| 3 | MCP `remember` overwrote an unseen insert under a recalled prefix, and then renewed the prefix read (found by reading) | A key that the model saw absent had no token | The prefix's token is used. `write_under_a_recalled_prefix_does_not_overwrite_an_unseen_insert` |
| 4 | One sync of a copied store took the escrow target from the original forever | The last registered holder was always the active one | A replaced holder that reports a denied offline spend is active again. `original_store_gets_a_share_again_after_its_copy_is_discarded` |

Also changed, with no test: SQLite's `fullfsync`, without which Apple platforms do not flush the drive's cache, and two
error messages that repeated their cause.

Options for bug 1. Storing a placeholder record was rejected, because it could merge with the real record that a later
sync delivers. An error was rejected, because a caller would plan again under a new id. The answer is `committed` with
the outcome `unknown`, and is not stored, so `action list` omits it and `action report` cannot settle it.

### Checked, with no violation

| Area | Cases |
|---|---|
| Gate | A new rule under a prefix with the reader's own later write; retry; other content; idempotency key and its release; every refusal reason of the contract; `fresh_from`; expiry; cancellation; `contested`; 10,000 reads; 7 MB of writes |
| Effects | Exit 0, 10 and 3; SIGKILL of the submitter during the effect; no handler; the daemon's handler |
| Escrow | Split, revocation, staleness, reports and refunds; recall from the submitter, a hub and a paused hub; restored store; copy without a guard |
| Peers | Relay through an offline and an online hub; another household; a removed device |
| Node faults | Eight devices incrementing counters through the gate during a kill of each node, a pause, two old disks, three empty disks and a kill of all nodes. In two runs (490 and 588 commits) each counter equaled its commits, no effect ran twice, and the slowest action took 2.3 s |
| Cloud restore | All three disks rolled back unannounced: the gate held, the lost write returned, the duplicate was refused, the ledger was exact |
| Full disk | Device, with and without a daemon: writes fail, reads work, nothing is spent. Node: the others serve, and it was healthy 1.3 s after space returned |
| Volume | 1 MiB values, a 60 MB backlog with repeated SIGKILL of `sync`, 500,000 create and delete cycles (7 to 12 MB stored), a device behind the purge horizon |
| Bad input | Limits, amounts, tokens, import files; truncated, random and newer stores (left unchanged); a second process; missing and swapped API tokens |

Wrong guess: a node seemed never to recover from a full disk. Its 200 MB disk was too small for the backlog.

### Changed tests

| Commit | Verdict |
|---|---|
| `df251b7` | As strict. The old assertion read a follower, for which nothing immediate is promised. The new one requires the leader's refusal at once, and still requires the copy's deletion |
| `4ca3ea6` | **Weaker.** It exempts a real departure from the reference model: after a cloud restore, a delete that only the lost log had purged may not flag a concurrent put. The exemption also covered superseded deletes; it now covers only purged ones, and both restore properties pass 400 seeds. The limit is listed in `docs/guarantees.md` |
| `7bb24d6`, `25c93ee` | Both were weaker: the simulator avoided blind action writes and restored stores' shares, and the checker accepted any superseded set for such a write. `3a7762a` removes them, with negative tests. Its exemption for a restored store's lost backlog is right |
| `802abce`, `acaea09`, `1ea07e6` | Stricter or equivalent |

## Second review: changed tests, field failures and first use

By a language model that wrote none of the reviewed code, so these verdicts are model-labelled too.

### Changed tests

| Commit | Verdict |
|---|---|
| `a7926ac` | Stricter. It only adds a case, before the unchanged assertion on the number of effects |
| `210ebf9` | Stricter: it only adds two tests. The relay test is as strict as the relay case that an earlier commit dropped. It reads the head after two retries and not after the first attempt, but one more retry follows that read, so a gate that commits a retry still fails it |
| `f5470e7` | **Weaker.** Its new sessions resent every held action |
| `c9dad44` | This commit, and not the two above, replaces that drain. It is stricter than `f5470e7`, and was slightly **weaker** than the test before it: in a third of the schedules every assertion came after a ping, which could have decided a stuck action. The test now requires that the replicas agree before the ping, and that the ping changes nothing except a missing outcome to `unknown`. That remaining delay is what `docs/contracts.md` promises. Seeds 0 to 4,199 pass |

### Field failures

Each test was read. Two rows had only a related test, and now have their own.

| Situation | Test, and what it asserts |
|---|---|
| A million create and delete cycles | `disk_use_follows_live_data_over_…`: peak file bytes. A million on the server; 40,000 on the device by default |
| A compacted delete, a stale and a new device | `a_purged_delete_stays_deleted_…`: the tombstone is gone, and no replica has a version |
| Unsent writes behind the horizon | `a_catch_up_from_behind_the_horizon_…`: kept at every interruption |
| A failover during a sync | `a_failover_during_a_download_…`: 1.1 MB for 1 MB missing of 4 MB. No test bounds the bytes of an interrupted upload |
| Hub and cloud in turn | `alternating_between_hub_and_cloud_…`: all 36 writes everywhere |
| A restored or copied directory | `copied_and_restored_directories_lose_no_write`: three versions on every device |
| A restored cloud | `devices_upload_what_a_restored_cloud_lost_…`: the items on every node, and one effect |
| A clock wrong by a year | `a_clock_that_is_wrong_by_a_year_…` covers only the order of writes. `expiry_ignores_the_device_wall_clock_…` and the simulator cover actions and budgets |
| Five writers on one key | `five_writers_retrying_…`: exactly five versions in each round, across restarts |
| A backlog above every limit | `a_backlog_above_every_limit_…`: 40 MB pass a frame limit of 32 MiB |
| A one-way partition | `sync_resumes_after_refused_connections_…`: a write is confirmed with no call |
| Refused connections | The same test bounds the attempts, and `delays_grow_to_the_limit_with_jitter_…` the delays |
| A large catch-up | **Was missing**: only `a_read_does_not_wait_for_a_write_transaction_…` existed. `a_large_catch_up_is_applied_in_small_steps_…` bounds the bytes for which a write waits. The last step of a staged catch-up still scans the whole index |
| A server has touched every household | `memory_and_descriptors_stay_bounded_…`: the cache's own count, not RSS. `every_node_serves_a_session_…`: an idle household is freed |
| A second process | `a_second_process_is_refused_and_sigkill_…`: `Error::Locked`, and an open after SIGKILL |
| A full disk | `a_full_disk_fails_writes_…` and `spend_that_does_not_fit_on_the_disk_…`: the error, the reads and the share |
| A newer format | `a_newer_format_is_refused_and_left_unchanged` compares the store's bytes. The peer **was missing**: `a_peer_with_a_newer_protocol_version_…` |
| A removed device | `a_removed_device_cannot_sync_…` and `removed_device_commits_nothing_…`: both refusals, and the export |

### Test gaps and what they revealed

| Gap | Result |
|---|---|
| A full disk under a server process | **Bug.** A node whose log was on that disk exited with a panic: `tracing-subscriber` reports a failed write with `eprintln!`. The first audit's full-disk run did not show it. A file size limit also killed the node with SIGXFSZ |
| Fuzzing of downloads, packed uploads and Raft frames | Nothing, in at least 680,000 cases each |
| The limits on replica digests and on a backlog's small frames | Nothing. Each test fails with its limit removed. The race that had prevented the second is avoided by sending the backlog in one TLS record |
| `scripts/run-fleet` | `provision` took no options, although its page says to pass one |

### Files that users write

154 variants (encodings, line ends, quoting, number formats and the like) of a node configuration, a workload, a policy,
an action, an import file and a hosts file.

| File | Finding |
|---|---|
| Hosts | With mixed line ends a zone silently became `"a\r"`, and CRLF was rejected. Fixed |
| Import | A JSON array gave only "EOF while parsing a list". The message now names the format. Reading that code showed that a value that is not a string was parsed and printed again, which rounded an integer above 64 bits. Its text is now kept |
| Action | A request id in decomposed Unicode is another id. Left, and documented |
| The others | The clean file's result, or a message with the line or the field |

In a clean clone of `98b093a` the README's demo ran as written. The first example of `docs/cli.md` did too, on `774bd1d`.
