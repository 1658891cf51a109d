# A repair did not wait for a peer that had its own damaged write

**Found by** a model tester of the repair's fixes.

**Symptom.** A phone uploaded a reference without its damaged document, which an offline hub still had.

**Cause.** A write [waited](repair-breaks-causal-order.md) only for the lost write's author.

**Fix.** A document records the pending writes that each peer has acknowledged, and the repair waits for those peers too.

**Test.** `a_write_waits_for_its_devices_own_damaged_one_that_a_peer_has`. It failed before the fix.

A peer whose acknowledgement never arrived is [awaited too](repair-misses-holder-of-dependency.md).

**Cost.** One commit for each step in which a peer acknowledges new pending writes.
