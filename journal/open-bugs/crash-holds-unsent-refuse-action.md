# `gate/crash-holds-unsent-refuse-action`

Found by a model tester of recent fixes. Rank 2. No regression: the fix of disconnect-holds-unsent-refuse-action covers SIGTERM, but not a crash.

**Promise.** ACT-11. docs/contracts.md: `refuse` "never holds an action that has not been sent". It names no exception for a crash.

**Trigger and result.** An action with `on_unavailable: refuse` waits behind a large one, and the daemon is killed (SIGKILL) within its 5 s.
No byte of it was given to the socket. It stays `held`, and the next sync commits it and runs its effect (`unlock_door`), however late.
With SIGTERM it is refused.

**Cause.** `Entry::send_deadline` and its resolution are only in memory, and the phase `Sent` is stored when the session queues the request,
not when it releases it.
