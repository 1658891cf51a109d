# A copy of a peer's store ends a repair's wait

It remains from [a fix](../bugs/repair-takes-old-write-for-sync.md). [Its script](../../tests/known_bugs/scripts/leads/peer-copy-ends-repair-wait.py) shows it.

**Cause.** The record of a peer's copies and the request for a sync name a device, and any store of it answers.

**Not tried.** A peer's `Hello` could name its holder, and the request that holder. A store that is gone would then keep the repair waiting until its device is removed.
