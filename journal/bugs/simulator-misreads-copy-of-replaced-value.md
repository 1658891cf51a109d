# The simulator took the copy of a replaced value for its original

**Found by** seed 1000077869, the only failure of 100,000 from 1000000000.

**Symptom.** "P1: final state of Device(1) shows the superseded put of note/6". The finding was false.

| Time | Event |
|---|---|
| 8.5 s | Device 0 saves the put. It is unsent when that store is damaged at 9.3 s |
| About 12.1 s | Device 0 is removed, and device 1 downloads the removal |
| 12.2 s | Device 0 overwrites the put |
| 12.8 s, 13.5 s | Two restores lose the removal. Device 1 is then damaged |
| 14.8 s | Device 0 reports first, with its overwrite |
| 15.3 s | Device 1 reports the removal, with a [copy of the replaced put](repaired-report-flags-nothing.md) |

**Cause.** The value must return beside a removed device's overwrite, and the checker accepts it there under a new version. But the
simulator gave the copy the superseded put's version, as it did for any copy with the content and timestamp of a write that was once
pending in a damaged store.

**Fix.** A copy that supersedes its own original keeps its version in the history.

**Test.** `copy_of_a_replaced_value_is_valid_only_beside_the_write_of_a_removed_device` failed with the seed's finding. The seed passed
with this fix alone, which does not shift its random stream.

**Cost.** None: the product is unchanged.
