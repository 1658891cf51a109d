# Tests that the fixes of the limits have changed

No script of a bug has changed.

| Test | Change | Why |
|---|---|---|
| `overload_refuses_a_backlog_of_many_small_frames_and_serves_one_of_few`, `session_that_waits_for_admission_gets_keepalives`, `device_that_stops_reading_delays_no_other_and_overload_refuses_only_new_bulk` | Their nodes have `admission.max_spool_bytes = 0`. The assertions are the same | They overload the node with one stalled session's output, which was the bug [`slow-downloads-refuse-other-households`](../bugs/slow-downloads-refuse-other-households.md). Without a spool, as on a full disk, it still does |
| `leader_refuses_a_revoked_token_that_another_node_has_accepted` | It sends the same request with HTTP/2, and expects the same statuses | It acts as a forwarding node, and that protocol has changed |
| `relaying_node_keeps_stalled_downloads_within_its_limit`, and four other tests of peak memory | The growth of `VmHWM` saturates at zero. The limits are the same | The value [can fall](../bugs/peak-memory-tests-overflow.md), and the subtraction then panicked |

## Second check

Model-labelled, by a model that did not write the changes.

| Change | Verdict |
|---|---|
| `VmHWM` saturates | As strict. Only a fall, which panicked and exceeds no limit, now passes |
| `max_spool_bytes = 0` | The same assertions, but the default configuration lost that workload. **Corrected:** `default_spool_keeps_a_stalled_session_below_the_bulk_limit` runs it with the same `max_bulk_bytes`. It bounds `bulk_bytes`, and requires that the backlog and the newcomer are served |

## Request ids

`send_until_refused` in `tests/actions/quota.rs` gives up after 40,000 requests in place of 20,000. [Early summaries](../bugs/request-ids-exhaust-quota.md) make an id
a quarter of its size, so 20,000 reach only 1.29 times the quota. The refusal and the usage are asserted as before.

A second model has read this change: as strict. The count only ends a loop without a refusal, and the bound on the usage is the same.
