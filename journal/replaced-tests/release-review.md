# Second check of the tests that changed for the release of 0.4.0

Each verdict is model-labelled, by a model that did not write the change. It read the changes from 1a6e2cde to c8ddf5fd, and three older ones of the fleet runner.
*Within a limit* means looser, by a limit that the docs of 0.3.0 (984b730) or the design already stated.

## Simulator and checker

| Commit | Test or check | Verdict | What it could hide |
|---|---|---|---|
| fab35906 | `has_lost_read` | Within a limit: an override waives what only that store knew. It needs a gap too, and its test rejects either alone. It accepts the waiver of any store | A write of the service that is shown without a dependency, or beside the version that its token named, although a reporting store had that version |
| fab35906 | `check_webhook` for a replaced cluster | Within a limit: the commit must have been archived before the gap. The current cluster's check is unchanged | A replaced cluster's webhook whose commit only another generation archived |
| fab35906 | `list_keyless_scopes` | Within a limit: a gap loses what no device has | The plaintext of such a scope on an outsider's device, because the scope's other checks are skipped too |
| fab35906, 0818cb2c | `was_accepted_by_old_cluster` | **Looser than the promise.** 0.3.0 keeps a write unflagged only if a store has downloaded it from the lost log. The check asks only that the replaced cluster stored it unflagged, even against its own policy | A missing flag on a forbidden write that no store downloaded from that cluster, or that it accepted wrongly |
| fab35906 | `add_features` | No check changed. It no longer draws a gap with an override or a removal, as [the docs](../../docs/simulator.md) say | Any bug of those combinations |
| f6193a8f | The waiver of the cloud at each gap | **Looser than the promise, and tightened** in eb9b8f3c. A gap may lose decisions that no device has. The check waived each that its submitter lacked, and so all of the service's | |
| f6193a8f, 80dfc04c | `cancel_incomplete_actions` | No check changed. The application cancels an action whose relative was destroyed | That such an action never ends without a cancellation |
| f6193a8f | No read of the empty prefix with `policy` | As strict: the history omits those keys | |
| 9e5e2597 | `find_surviving` | Within a limit: it needs a gap and a waiver, and a write that a replica still holds must survive | A lost write of the service, if the waived store was not the one that had it |
| 0818cb2c, eb9b8f3c | `lost_keys` | Within a limit: a gap lost the success write or its stored content, and no full replica had it | |
| 1e814dad | The search for erased bytes | **Looser than the promise, and tightened** in 728c0ae5. It skipped each erasure whose record the log lacked after a gap, even if an intact store had that record | A dropped record whose holders have each lost data at any time |
| b34aa70a | `WriteAwaited` | Within a limit: it needs an override or a loss, applies only to leaves, and ends at their next sync after the holder's | A leaf that drops a write although its holder had already reported |
| b34aa70a | The intact holder of a write | Within a limit: by design, a leaf saves again only its own values | |
| b34aa70a | A token with a lost write | As strict: a refusal is now required where an acceptance was, and only if the leaf lacks the version | |
| b34aa70a | A surviving write of a damaged leaf | Within a limit: unsubscribing keeps pending writes, and the check drops only confirmed ones | |
| b34aa70a | `PurgeLost`, `WritesReapplied` | Stricter | |
| b34aa70a | The search for erased and private bytes | As strict: it searches a whole frame's content, and a partial frame's raw bytes | |
| 10f4b7a2 | `waived_decision_excuses_no_second_effect` | Stricter: it keeps the case without an exemption, and the exemption is gone | `may_repeat`, which is older, still excuses a webhook whose submitter has also lost data |
| 5f098c2a, 8238f5fd, 5310c74e | Overtaking actions, and a gap beside a running cluster | Stricter, and a correction of the losses that the history is told | |

## Tests on real programs

| Commit | Test or check | Verdict | What it could hide |
|---|---|---|---|
| c9391714 | The audit's `is_commit_waived` | **Looser than the promise, and tightened.** It also excused webhooks and escrow spends, which an override leaves safe. `test_override_waives_only_commits_of_gated_device_effects` checks that | |
| c9391714 | `check_valid_tokens_are_accepted` | Stricter: `check_household_is_never_denied` has the other 401s, and the exempt period is shorter | |
| fdbfce14 | The audit's `extend_loss_window`, and the effect's time in `is_commit_waived` | Within a limit: a store and a concurrent restore have lost both copies. A write that a rollback may have destroyed needs no damage report | The loss of a write of the cloud's window that the archive or another store had, beside such a store fault |
| aec0c347 | `may_lose_part_of_group` | Within a limit: an override waives the finality of a store's decisions. It needs a restore, damage and an override, and its test rejects each pair. The same commit first documents it for groups | A partial group whose missing records another store had |
| aec0c347 | `get_retained_sync_time`, `is_decision_waived` | Within the same limit. A decision is now dated by the gate | The loss of such a store's write that a peer had |
| 2c75172a | The console's `click_element` | Slightly looser, and no promise is concerned: it repeats a click on a button that a render has just disabled | A console that often drops clicks |
| be51a474 | The audit's member removal | As strict: only the token changed | A removal that always fails makes the check empty, without a failure. That was so from f9ba48b1 until this commit |
| c632a225, 223d5c21 | The recorder's joins and snapshots | As strict: only the setup changed | |
| 155eb33c | Two scripts of known bugs, now `staged_reports.rs` | As strict in what they assert, but no longer on real processes | |
| 86ae347f, a39c8d88, 69d6dd12 | `tests/http` | Stricter | |
| 0662844f | `a_gated_action_syncs_a_fixed_number_of_times` | As strict: the count is exact, and follows a commit that fac7bbdf removed. The count before an effect is unchanged | It never checked which write each sync covers |
| 0662844f | `detail_ends_with_the_record_and_is_bounded` | As strict: the same bound, on keys that the trail cannot shorten | Nothing since c8ddf5fd, which bounds keys with a common prefix too |
| 979fcec7 | Tests changed for Windows | As strict on Unix. Two tests that rename or remove an open database do not run on Windows | |
| ca3a8250 | The second address in `route.rs` | As strict for a changed design: it asserts the exact address, in another zone | Devices with one preferred node no longer spread over both other zones |
| d335a56e | Pings during the drain | Within a limit: a background device notices a dead connection only at its keepalive. No final check changed | A light device's write or decision that stalls on a live connection until a ping |
| 5b83afd6, cc4e5dd6 | Hosts on several machines do not wait for health | As strict: workers wait for every shard's leader, and the verification still counts replicas | A run that starts unhealthy has worse latencies, and no error that says why |
