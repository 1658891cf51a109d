# After a reboot, a slow clock hid a copied guard of 0.3.0

**Found by** a model developer, from the code of [the earlier fix](slow-clock-hides-copied-old-guard.md).

**Symptom.** A store and its guard of 0.3.0 were copied with `cp -r` on a device whose clock was a minute slow. After a reboot both spent the share.

**Cause.** After a reboot the last sync was dated by the cloud's clock, and the guard's birth by the device's.

**Fix.** The estimate is at most the time that the device itself has recorded for a sync, in its `sync` item.

**Siblings.** A repair uses the same function, without the item if it cannot read that.

**Remains.** Only the `homestate` command and its daemon write that item. An application with its own use of the library has only the cloud's time.

**Test.** `sync_time_after_a_reboot_is_by_the_slower_clock`, and the script, which needs 0.3.0.

**Cost.** A guard of 0.3.0 counts as a copy after a reboot if it was created after the device's recorded sync, and never modified after its
first second. That takes a holder which has replaced another within 15 minutes of a sync.
