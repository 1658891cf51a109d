# A command whose output failed counted as a read

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** After `get > /dev/full`, a put superseded a version that nobody had seen.

**Cause.** The store recorded the read when it answered the command.

**Fix.** The command records it after its output is written. A listing that ends early counts only for the keys that have no other read.

**Siblings.** `list`, `search` and `conflicts`, with and without a daemon.

**Test.** `a_command_whose_output_fails_is_no_read`. The tester's script failed before the fix.
