# An export misses a removal from while the archive was stopped

**Found by** a model tester of the fixes.

**Cause**, from reading. The next backup omits the restore state from which the export learns that a device was removed before it reported.

**Not attempted.**
