# Simulator seeds with copied, restored and repaired stores

These failed on 5ab0b62f or 1abc3f2e, about one seed in 5,000. Each fix of the product has a test that failed before it.

| Seeds | At fault | Cause | Fix |
|---|---|---|---|
| 2100017150, 2100020731, 2200031759 | Product | A store lost its guard while a request was on its way. The gate committed it after the successor's first sync, so the successor took the old store for one that had returned, and the effect stayed pending forever | An effect of another store that has no store record becomes `unknown` once its permit has expired |
| 2100008515, 2000020953, 2200010094, 2200012694, 2200033680, 2200041231, 2200057733 | Product | An action deleted an absent key. Its caller's next action declared an older read of that key, which was still current and did not name the tombstone, so its put was flagged | Such a write supersedes the versions of its caller's earlier actions. A handle stores which of its actions delete a key |
| 2000030465; 53 with `--kinds device-restore,device-copy,refund,enrollment,directive`; 82 with `ledger` too | Product | A copy sent an inherited action once it had expired, and the original had cancelled it offline. `cancelled` became `expired` | A copy never sends it |
| 2200100748 with `--kinds device-damage,device-restore,guard-restore,device-copy,summaries` | Product | A repair copied a relayed write, and the original reached the log before that copy. Only the opposite order retired the copy | The authority also retires it when the copy's record arrives |
| 2100021682, 2200059822 | Checker | A store was copied with a sent action. One store ran the effect, a restore lost the commit, the hold was overridden, and the other store got a new permit. An override waives that | A waived commit may run once on each store that has the action |
| 2100007020, 2100015232, 2100026911 | Checker | A restored store treats a new action as sent, because a lost instance may have sent it. So its copy sent the action while the original was offline, and without the original's later writes | The checker has that rule, until the store's first recorded download |
| 2200030819 | Simulator | A repair reported an incomplete loss. The simulator did not list a destroyed write as lost, because it read a replaced cluster's log only after that cluster had stopped | It reads the running cluster |
| 2100011165 | Product, inferred | It has the repeated service put and the repair of seed 2000002073, and passes on 1abc3f2e. The fix was not reverted to confirm that | 86c5cc69 |
| 2100000776 | Product, inferred | The only current full voter was damaged, and had truncated entries that a witness still had. The other full voter needed them, and could get no snapshot. This is read from the final status, because the dev profile gives the seed another schedule | That of [seed 2100031246](late-commits.md) |

Afterwards 1,500 seeds from 2300000000 passed, and 1,500 from 2300100000 with the kinds of restored, copied and damaged stores. At the
earlier rate that sample shows only that the fixes broke nothing common.

## Options that lost

| Problem | Option | Why not |
|---|---|---|
| The late commit | Compare with the log position of the replacement's own record | The request can arrive later still |
| | Mark it `unknown` at once | An original that returns sends its actions ahead of its record, and would lose the effects that wait for its handler |
| | Write a record for the old store, which becomes idle | The effect and every `fresh_from` would wait 8 days |
| The flagged put | Supersede every tombstone of the device | That hides the delete of another caller or of a copy, such as the revocation of a grant |
| The changed refusal | Let `cancelled` win the merge | The copy's answer would change instead |
| The late copy | Add the key to the copy's record | 0.3.0 stores that record. The scan for the key runs only after this race |

Wrong guess: that the copies in 2100007020 had sent an unsent action, which would have been a bug in the product.
