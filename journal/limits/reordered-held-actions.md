# A caller's earlier action that commits after its later one (K16)

A caller's action A waits, as for `fresh_from` or a handler. Its next action B writes the same key, meets its contract and commits. When A
commits, the key has both values. Each other result breaks a promise:

| Result | Breaks |
|---|---|
| B waits for A, for up to 7 days | An action whose contract is met commits. With `on_unavailable: refuse` or the class `local` it cannot wait |
| A's write is dropped, or retired at once | An action's writes apply with its commit |
| A's write supersedes B's | No confirmed write is overwritten by an author that had not seen it |

No rule can choose one value, because two callers send the same requests and need opposite results:

| A, which is held, writes | B writes | The true value once A has committed |
|---|---|---|
| `reserved` | `booked` | B's: it is the caller's later decision |
| `sent` | `waiting for the phone` | A's: B only described the hold |

The conflict loses nothing, and the caller's next write resolves it. [`contracts.md`](../../docs/contracts.md) says so, and a caller that needs the first
result has `depends_on`. `held_action_that_commits_after_its_callers_next_one_is_flagged_until_the_next_write` has the second history.
Actions whose holds end together [commit in order](../bugs/repeated-request-overtakes-held-actions.md).
