# A slow device clock hid a copied guard of 0.3.0

**Found by** a model tester of restores.

**Symptom.** A device's clock was a minute behind the cloud's. Its store and guard of 0.3.0 were copied with `cp -r`, and both were upgraded. They
spent 200 of an escrow of 100.

**Cause.** [The check](copied-old-guard-spends-twice.md) compared the guard's birth time, from the device's clock, with the later of two
estimates of the last sync's time. One came from the cloud's clock.

**Fix.** Within one boot the estimate uses only the device's clocks.

**Siblings.** A repair uses the same estimate.

**After a reboot.** See [the later fix](reboot-and-slow-clock-hide-copied-old-guard.md).

**Test.** `sync_time_within_one_boot_ignores_the_offset_of_the_cloud_clock`.

**Cost.** If the clock was set back since the sync, a guard of 0.3.0 that was not modified after its first second may count as a copy.
