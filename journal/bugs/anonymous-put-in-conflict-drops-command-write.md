# An anonymous put to a conflict superseded a command's write (K72)

**Found by** a model review of the known bugs.

**Symptom.** Status 200, and the command's value was gone.

**Cause.** The check skipped conflicts, in which the write superseded all versions of its device.

**Fix.** An anonymous write to a key with any value gets 409.

**Siblings.** The other kinds of write. With `overwrite` it still supersedes the device's versions.

**Test.** The property tests in `end_to_end/overwrites/properties.rs`.
