# A caller's earlier action that commits after its later one

A caller's action A waits, as for `fresh_from` or a handler. Its next action B writes the same key, meets its contract and commits. When A
commits, the key has both values. Each other result breaks a promise:

| Result | Breaks |
|---|---|
| B waits for A, for up to 7 days | An action whose contract is met commits. With `on_unavailable: refuse` or the class `local` it cannot wait |
| A's write is dropped | An action's writes apply with its commit |
| A's write supersedes B's | No confirmed write is overwritten by an author that had not seen it |

The conflict loses nothing, and the caller's next write resolves it.
