# The `put` command overwrote a write that no command had shown (K121)

**Found by** a model review of the known bugs.

**Symptom.** After `get`, a download and `put`, the other device's value was gone.

**Cause.** A command remembered no read.

**Fix.** The commands of a store are one caller, whose reads are in `command-reads.sqlite` ([the design](../write-basis.md)).

**Siblings.** `list`, `search`, `conflicts` and `export`; `delete`, `import` and actions; with and without a daemon.

**Test.** `a_command_keeps_a_version_that_has_arrived_since_a_command_showed_the_key`, `a_damaged_file_of_reads_lets_no_command_overwrite`. The property tests in `end_to_end/overwrites/properties.rs`.

**Cost.** A read [syncs the disk](lost-command-read-allows-overwrite.md).
