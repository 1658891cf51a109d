# After a power loss, a command conflicted with the previous command's put

**Found by** a model tester of the core.

**Symptom.** `get`, `put`, a power loss and `put` left two values.

**Cause.** The commands' versions were in a file of their own, which was written after the commit and never synced.

**Fix.** They are documents of the store, in the transaction of the write. The file is gone.

**Siblings.** A kill between the commit and that write, and a full disk.

**Test.** `a_command_supersedes_the_previous_commands_put_after_a_power_loss`. I ported `no_number_of_later_writes_evicts_a_range` to the documents.

**Cost.** No further disk sync. The store grows by about 12 bytes for each writing command, as the file did. In 3 alternating runs of debug builds on a
loaded machine the median `put` took 27 to 33 ms before and 29 to 33 ms after, and an import over 100,000 own versions 2.0 to 3.8 s and 1.7 to 2.7 s.
