# A `Retry-After` that only one node has seen

A node gets a webhook's response, and dies or is cut off before the delay commits. Its successor has the same log and messages as if
the request had never been sent. In that case it must retry within `idempotency_window_s`, and a `Retry-After` can be of any length. So no
wait is right in both cases. The retry has the same `Idempotency-Key`, and the target can answer it with another `Retry-After`.

The successor [waits 4 s](../bugs/retry-after-lost-in-handover.md) for a former leader to forward the delay. With a retry window below
30 s it does not wait, so that time for the retry remains. That threshold is a choice, and there any leader change can lose the delay.
