# A command's read on a read-only file system was not remembered

**Found by** a model developer, as a sibling of [the full disk](full-disk-forgets-command-read.md).

**Symptom.** `get` printed a value and a warning. A later `put` superseded another device's version that had arrived since, with no flag.

**Cause.** Neither the read nor the marker of a lost read could be stored, and the command went on. A store does not open on such a file
system, so this takes a daemon: the command has the directory mounted read-only, or the disk has turned read-only under the daemon.

**Fix.** The command sends the reads that it cannot record to the daemon, before its output and after it. If the daemon cannot record them
either, the command fails before its first byte.

| Rejected | Why |
|---|---|
| The daemon keeps the read in memory | A remount usually needs its end |
| Each crash of the daemon sets the marker | Every command would then conflict with other writers on keys that none has shown |

**Siblings.** `get`, `list`, `search`, `conflicts` and `export` share the function. I had kept the warning so as not to block the export of a failing
disk, but the daemon's export and search already fail there, because they open a file.

**Test.** `the_daemon_records_the_reads_of_a_command_that_has_the_store_mounted_read_only` and
`a_command_prints_no_read_that_neither_it_nor_the_daemon_can_record`. The second mounts over the daemon's directory, so its open files stay writable.

**Cost.** On a read-only disk `get` and `list` fail, as they do without a daemon. So they do on a disk without a free inode, if no command had
reserved the marker. The HTTP API still reads.
