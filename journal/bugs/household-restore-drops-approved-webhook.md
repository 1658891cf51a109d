# After `restore --household`, a held webhook was charged and never sent

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The outcome was `unknown`, although the archive was complete.
- **Cause:** One restore source meant both that every device is awaited, and that the log has a gap.
- **Fix:** `RestoreSource::DeletedLog` awaits every device and records no gap. A restore with any gap keeps `Snapshot`.
- **Siblings:** Groups and members' actions use the same record.
- **Test:** `held_webhook_is_sent_after_its_deleted_household_is_restored_whole`.
