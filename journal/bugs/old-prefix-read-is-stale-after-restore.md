# After a restore, a current prefix read was refused if 1,024 runs had followed it

**Found by.** The model that fixed [prefix-read-from-lost-log-is-stale](prefix-read-from-lost-log-is-stale.md), as a remainder.

**Symptom.** An action had listed the rules before 2,200 lost writes to other keys, and was refused as `stale_read`.

**Cause.** A store described its lost log in one item, with limits on the runs, epochs and actors.

**Fix.** The description takes as many items as it needs. Each names the end of the one before, and a translation follows them.

**Test.** `read_that_precedes_thousands_of_lost_writes_is_stale_only_if_its_prefix_changed`, which failed without the fix.

**Cost.** About 15 bytes for each run that a store had of the lost log, until its next rewind. The check of a prefix read from a
lost log reads those items.
