# A second restore on a new machine repeated an effect

**Found by:** a model tester of the core.

**Symptom:** A backup was restored on a new phone, which ran a `local` action offline. After another restore of that backup the action ran again.

**Cause:** The store looked only for the guard of the holder in the backup, and the second holder's guard listed the commit.

**Fix:** Each holder that replaces another adds itself and the device's first holder to an index beside the guards (`guard/related.rs`). A lookup of a request id reads the guards of all of them.
Matching guards by their store's path was rejected, because another device may have used that path. A second holder that fd4c218 created has [its own fix](restore-misses-fd4c218-holder.md).

**Test:** `second_restore_on_a_new_machine_repeats_no_effect`.

**Cost:** A failed `open` for each guard directory in a step that looks up a request id. A device with several holders has one more file among its guards, and reads their guards in such a step.
