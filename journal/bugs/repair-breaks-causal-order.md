# A repaired hub relayed a write without its dependency

**Found by** a model tester of device stores.

**Symptom.** A hub's copy of a relayed document was damaged. It uploaded another device's reference to that document, and an
undamaged device showed the reference alone.

**Cause.** The replay checked only an actor's earlier sequences and `supersedes`. The order of arrival is the only record of
other dependencies, and the replay continued past a gap in it.

**Fix.** The salvage locates each lost write in that order, and a new document names the authors of relayed actors. A later
write of another device stays salvaged and is put back when nothing before it is missing. If one of the device's own writes
follows, the repair waits, because a store that hid it would not read its own writes. The wait for a device ends when the
missing writes arrive, when it is removed, or when the log has a write of it that the damaged store had not seen. A repair that
waits or loses something saves such a write, so two damaged stores do not wait for each other.

**Not built.** A timeout, which would show the write without its dependency after all.

**Tests.** `a_relayed_write_waits_for_its_damaged_dependency_and_is_not_dropped`,
`an_own_write_waits_for_its_damaged_dependency_and_the_error_names_the_device`, `waiting_writes_survive_a_second_rebuild` and
`the_wait_ends_when_the_author_has_lost_the_dependency_too`. They fail without the fix.

**Left.** The device's own writes after a destroyed write of its own are uploaded without it, unless
[a peer has acknowledged it](repair-ignores-peer-with-own-write.md).

**Cost.** A store whose own write waits answers `Damaged`, with the devices to sync or remove.
