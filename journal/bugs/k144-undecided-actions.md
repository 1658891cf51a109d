# An expired action reads as `held` offline, and `cancelling` on a removed device (K144)

**Found by** a model's review of the documented limits.

**No answer is wrong.** `held` claims no decision, and ACT-11 leaves an expiry to the gate. A sent action may have committed before its expiry or its device's
removal, so the device cannot refuse it. An unsent one never commits after its expiry, and `action cancel` ends it offline.

A local expiry, and a last download for a removed device, would be features. [The limit](../limits/undecided-actions.md) has the argument.
