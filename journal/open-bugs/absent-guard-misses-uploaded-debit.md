# A store uploads a debit that its absent guard lacks

**Found by** a model developer, as the remainder of [a fix](../bugs/crash-or-repair-uploads-unguarded-debit.md).

**Symptom.** A process is killed between a transfer's commit and its guard write. The store synchronizes while the guard's volume is
unmounted. The volume returns, and the store is restored from before the transfer. Donor and recipient spend 2,000 of a budget of 1,000.

**Cause.** A store without its guard must synchronize, because the guard may be lost for good. The restored store and the returned guard
are then the same as if the transfer had never begun. So only a guard write ahead of the store's commit can show it.

| Option | Result |
|---|---|
| Advance the guard's sequence before each debit's commit | Built and undone. The script passed, but after a plain kill between the two writes the store counted as restored, and held a `local` action until it reached the cloud. Each debit also took a fourth disk sync |
| Write the debit itself first | Not built: a kill or a full disk would charge a spend that was never saved |
| Reserve only the amount in the guard, until the next sync | Not built: it needs a new guard record, which spends, releases, transfers and `budget show` must all apply. It is the most promising |
| Do not synchronize without the guard | Not built: after the guard's loss, the store's later writes would reach no replica |
