# Design review

A model that wrote none of the code read the product changes from `cf8b423` to `38ad745`, and the changes to existing
tests. It then followed a write and an action from the store through the exchange, the household's driver, the authority
and the gate. It did not read the checker's, the simulator's or the fleet runner's changes.

## Faults found

| Fault | Fix | Test |
|---|---|---|
| The writer skipped `COMMIT` when SQLite counted no changed row. A write that only created a table through `get_connection` returned success and was rolled back later. | A transaction that handed out its connection always commits. | `a_write_that_changes_only_the_schema_is_durable` |
| Offline cancellations ignored the guard's limit of 10,000. By calculation, about 21,800 entries exceed a slot, and each later load would fail to repair the guard. | With a full guard a cancellation is held until a sync. | `full_guard_holds_local_actions_and_cancellations_until_a_sync` |
| The gate looked for a lost local commit only if the action was not gated. After a restore and a policy change to `gated`, the effect ran again. | It always looks. In `gate_cost` (test profile, load 10 to 25, 3 alternating runs of 3 samples) a prefix read in an empty household took a median of 32.5 µs before and 33.4 µs after, within the noise. | `lost_commit_does_not_run_again_however_many_followed_it` |

## Changed tests

| Change | Verdict |
|---|---|
| An item write added to `a_newer_format_is_refused_and_left_unchanged` | It hid the first fault. Reverted. |
| `get_idle_connection` added to `a_write_waits_for_a_lock…` | Sound. The writer keeps its transaction open, so the other connection could not take the lock otherwise. The write still has to wait for it. |
| Two more syncs at the end of the actions' random schedules, after seed 3991 | The diagnosis was right: a forgotten effect ends at the next ping, at most 5 minutes later. But new sessions send every held action again, which would hide one that is stuck in an open session. Replaced by one ping on the open sessions, only in schedules that restore devices. Seeds 0 to 5,999 pass. |
| `action_whose_reply_was_dropped_commits_once` moved to a direct connection | It lost the relay case, which now has its own test. |
| A new key is now expected to be flagged after a restore that lost a purge | Sound. It is the cost of removing the reference model's exception for lost deletes, and `docs/sync.md` states it. |

## Structure

Removed: seven unused public functions, an unused parameter and a second constructor of the keepalive. Split: the block
table (encoding, reader, editor), the store's maintenance, and the file guard.

Left as it is:

- **`ItemVersion` and `ItemWrite`** repeat three field declarations and no logic. A shared struct needs serde's
  `flatten`, which does not support `deny_unknown_fields`, so a misspelled field would be accepted.
- **`contested` has two detectors.** They share the limits and `Read::is_changed_by`. A device compares live versions
  with its tokens' knowledge, and the authority compares a round's headers with a position. Neither has the other's input.
- **The household's driver (433 lines) and the sync session (384)** are each one state machine.
- **`RelayStream`** adapts an `h2` stream to `AsyncRead` and `AsyncWrite` in 50 lines. No other plumbing was a plain
  case for a library.
- **No test covers the permits for a backlog's small frames.** Whether such a session is refused depends on a race with
  its download.
