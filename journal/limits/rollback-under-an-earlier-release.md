# A rollback that no guard has seen ends a restore hold

A store's report is complete only if the store still has what it received. Three things could show that it has not:

- The cloud's log, but the restore has lost exactly the part that names the store's last sync.
- The store, but the rollback has replaced it with a valid earlier state.
- The guard, if the program that received the data wrote to it.

fd4c218 writes nothing to the guard when it downloads. So if that release received the lost writes, and the store is then
rolled back past no action, every file equals that of a store that never received them. The same holds if the guard is rolled
back with the store. A program that refused to report in this state would refuse for every intact store that was upgraded
after its last sync, and the operator would waive the same promise by the override.

A store that still runs fd4c218 reports even if its guard is ahead. The cloud cannot see that guard.

From the first download by this release on, [a rollback to any backup is noticed](../bugs/rollback-of-plain-writes-ends-hold.md),
also to one that fd4c218 wrote.

Its script is `tests/known_bugs/scripts/backup/rollback-under-fd4c218-ends-hold.py`, whose control shows the case that is fixed.
