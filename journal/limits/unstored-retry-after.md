# A `Retry-After` that only one node has seen

A node gets a webhook's response, and dies or is cut off before the delay commits. Its successor has the same log and messages as if
the request had never been sent. In that case it must retry within `idempotency_window_s`, and a `Retry-After` can be of any length. So no
wait is right in both cases. The retry has the same `Idempotency-Key`, and the target can answer it with another `Retry-After`.

The successor [waits 4 s](../bugs/retry-after-lost-in-handover.md) for a former leader to forward the delay. With a retry window below
8 s it waits for half of that, so that time for the retry remains.

A longer wait, such as a minute, would pass `gate/cut-off-node-loses-retry-after` and fail for `Retry-After: 61`. It would delay every
retry after a crash. No retry at all would turn each such webhook into `unknown`, which the window exists to prevent.
