# A binding overwrote a command's unread value after 32,768 reads

**Found by** a model tester of the fixes of writes.

**Symptom.** Once an embedded device had evicted a read, its put superseded the value of a command or a named caller without a conflict.

**Cause.** An eviction counted as a read of every key, and only a write without a read spared those values.

**Fix.** A binding spares them unless it remembers a read of that key.

**Siblings.** Puts, deletes, imports and an action's writes share `compute_caller_basis`.

**Test.** The second round of `a_binding_overwrites_no_unread_value_of_a_command_or_a_named_caller_of_its_device` failed without the fix.

**Cost.** A put over such a value, whose read is evicted, is a `conflict` until the key is read again.
