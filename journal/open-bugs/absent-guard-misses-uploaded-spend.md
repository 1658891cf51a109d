# A spend that the guard lacks is uploaded while the guard is unmounted

**Symptom.** A process dies between the store's commit of an escrow spend and the guard's write. The store synchronizes while its guard is
unmounted, and is then restored. Store and guard agree, so the amount is spent again: 120 of a limit of 100, with an overdraft of 60.
A device's effect of the first spend never runs, but the commit stands, so an application or a webhook acts on it.

**Cause.** A spend has the order store, guard. A store without its guard becomes a new holder, and uploads the old holder's writes.

| Option, none of them built | Obstacle |
|---|---|
| Intent, guard, store, as for a transfer | The guard needs the commit's counters before its transaction, and a rollback makes the store take a new actor |
| Mark the guard before the store's commit | A plain kill would then suspend offline spending until the next sync |
| Refuse the interrupted action afterwards | Its writes are already in the log |
| Refuse to synchronize until the guard returns | The smallest fix. It needs a waiver in every interface for a guard that is gone |
