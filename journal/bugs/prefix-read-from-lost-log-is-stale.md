# After a restore, an unchanged prefix read was refused as stale

**Found by.** The simulator, and a model's audit of the documents, which listed it as a limit (K16).

**Symptom.** An action had listed the rules shortly before a cloud restore. Every write came back and no rule changed, but the
gate refused the action as `stale_read`.

**Cause.** A prefix read is only a cursor, and the restored log could not say which writes a cursor of the lost log covers.

**Fix.** A store that rewinds writes the versions of its lost positions to a system item, which its report uploads. The check of
a prefix, and the basis of the action's writes, translate the cursor to the fork and a version vector. Rewriting the reads of
the store's held actions was considered and not built: the gate keeps the first content that it receives, and the application
and the cloud service hold tokens too.

**Test.** `restore_rules::reports::lost_reads`. `unchanged_prefix_commits_whenever_the_action_is_submitted` failed without the fix.
The other two require the refusal of a changed prefix, and of a read that saw a write which no store had.

**Cost.** One item of at most about 50 KiB for each device, which earlier releases store and ignore. It covers a store's last
1,024 runs of writes, at its last rewind. An older read, and [one that no store can describe](../limits/reads-below-a-purge.md), is
still refused.
