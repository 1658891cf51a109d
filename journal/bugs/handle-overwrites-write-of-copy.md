# A library put overwrote an unseen write of a copy of its store

**Found by:** a model tester of the clients.

**Symptom:** A handle read a key, a copy of its store wrote it, and the handle's next put left no conflict.

**Cause:** The handle took every version with its device id for its own.

**Fix:** It remembers its writes as any other caller does, and inherits those that were unsent at the open. Cost: the
write of an action that an earlier process submitted is kept as a conflict if it arrives after the handle's read.

**Test:** `a_write_of_a_copy_of_the_store_is_kept`.
