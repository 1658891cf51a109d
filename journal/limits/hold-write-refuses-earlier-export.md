# A write during a restore's hold makes earlier exports fail

The script is `backup/hold-write-refuses-earlier-export`. A model tester of backups found it.

In one history the device saves the write after the restore. In the other its clock is ahead, and the lost log committed the write
before the export's time, without an acknowledgement or a segment. The location, the stores and the restored log are the same in
both, and the exact exports differ. So only a refusal is never wrong.

Idle nodes could record at the location that the archive is complete. `docs/backup.md` promises that they write nothing, and the
time after the last such record would still be refused.

**Failed attempt.** 9b961a6 counted only the writes inside a reupload's range. A lost write that a hub had relayed, and that its author
uploaded first, is in no range, so the export exited 0 with an old value.
