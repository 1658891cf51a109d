# After a restore, a device with short connections never received `Diverged`

**Found by** a model that reproduced a documented limit.

**How it showed.** A household had been written in 400 leader terms. After a restore, a device whose connections ended after
4 KiB never synchronized, and so never uploaded its lost write.

**Cause.** `Diverged` listed every epoch, and is not resumed.

**Fix.** It lists the last 64 epochs up to the device's cursor. If the device shares one, it finds the exact fork. Otherwise the
fork is before them, so it rewinds to there, which is durable, and its next `Hello` gets the 64 before.

**Rejected.** A sparse sample of the epochs gives a fork that is too low, and a fork below the purge horizon flags puts.

**Test.** `device_finds_the_fork_in_sessions_that_are_shorter_than_the_list_of_epochs` failed before the fix.

**Cost.** The feature bit `RECENT_EPOCHS`; an older device gets the whole list. One more round trip and rewind for each 64
epochs that the restored log has between the fork and the device's cursor.
