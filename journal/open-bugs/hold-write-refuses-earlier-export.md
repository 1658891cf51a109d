# A write during a restore's hold makes earlier exports fail

**Found by** a model tester of backups. fd4c218 never refuses an export.

**Cause.** `is_restored_unchanged` takes every user write before the hold's last report for a write of the lost log.

**Failed attempt.** 9b961a6 counted only the writes inside a reupload's range. A lost write that a hub had relayed, and that its author
uploaded first, is in no range, so the export exited 0 with an old value. A wrong answer is worse than a refusal, so it was undone.

**What a fix needs.** The script's write leaves the same log as one that the lost log committed without an acknowledgement, except for
its timestamp, which is from the device's clock. Idle nodes would have to record at the location that the archive is complete, and
`docs/backup.md` promises that they write nothing.
