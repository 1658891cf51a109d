# A transfer that the guard lacked was uploaded, and a restored store spent it again

**Found by:** a model tester of the clients.

**Symptom:** With a read-only guard volume `budget transfer` failed, and the daemon uploaded it. After a restore of the store, donor and recipient each spent the amount.

**Cause:** A step commits to the store before it writes the guard, and sync continued after that write had failed.

**Fix:** A guard file that cannot be opened fails the step before its commit. If the write fails later with a spend, release or transfer, no session
sends anything until the guard has it. The store records that for a later process.

**Test:** `transfer_that_the_guard_lacks_is_not_uploaded` failed without the fix.

**Cost:** Such a store does not synchronize until its guard is writable, or is deleted and the sync has `accept_loss`.
