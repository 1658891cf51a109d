# What is lost with a device's only copy

**An unsent write is damaged or rolled back (K4, X-1).** A write is saved offline, so until a sync only the store has it. Once those bytes
are destroyed, nothing can bring them back. The loss is reported, and the rest of its transaction goes with it, because a part would break
atomicity. More redundancy would only move the threshold. For one flipped bit of the WAL it was not built: SQLite's frame checksum is linear
modulo 2^32, so flips of the top bit of words 24 bytes apart change it equally, and it cannot locate the bit.

**`store.sqlite` and `store.identity` are both destroyed (K4, X-3).** They hold the only two copies of the device's private key.

**An unsent action's record and the guard are both destroyed (K11, X-11).** The store and the guard are its only two records. The
damaged store runs nothing until it has synchronized. After that, the run in which the action had committed and the run in which it was
never submitted leave the same state on every replica, and the second must commit it (P6).

**A copy cannot read the original's guard (K12, X-11).** The same two runs look alike to the copy and the cloud until the original
synchronizes. The copy cannot wait for that, because the usual reason for a copy is that the original is gone. An action that must not repeat
across copies uses the gate.

**Store and guard are rolled back together (K13, X-13).** The machine then has exactly the state that it had before the spend, in which it
had to commit that spend offline. If the first history reached another replica, the cloud charges both and shows `overdraft`. Otherwise no
evidence of it exists. A platform avoids this with a `RollbackGuard` that a rollback does not reach.

**Damage to a 0.1.0 store (K21, X-3).** That format has no checksums, so a changed unsent value is as valid as the original, and so is any
value while the device is offline. Synchronized values are [compared with the cloud](../bugs/migration-keeps-damaged-value.md).
