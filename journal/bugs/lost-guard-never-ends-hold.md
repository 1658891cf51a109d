# A store that once lost its guard kept a hold from ending

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** A phone lost its rollback guard and kept syncing. After a later restore the gate stayed held, although
every store had synchronized.

**Cause.** The store took a new holder id, and the old one stayed active for 7 days. No store can report for it.

**Fix.** When a new holder becomes active outside a hold, the authority deactivates the device's other stores and closes
their sessions. It remembers them, so an original that returns beside its copy is activated again and replaces nobody. A
first attempt kept no list, and deactivated every disconnected store of a connected device. A copy and its original then
deactivated each other at each sync, which two existing tests showed.

**Test.** `holder_whose_guard_was_lost_is_not_awaited_after_its_successor_has_synchronized` and
`original_is_activated_again_after_its_copy_has_synchronized_first`, which failed without the fix.

**Cost.** An original waits once for the archive after its copy's first sync. A guard that is lost after the last sync
before a restore, and a discarded copy, still need the operator.
