# Slow uploads took memory without a bound

- **Found by:** a model developer of the upload limit, and scripted by a model tester of the known issues.
- **Symptom:** Sixty slow uploads of 7 MB added over 1,000 MiB to a node with a limit of 32 MiB.
- **Cause:** An admitted connection read an incomplete frame whatever the limit, and each preview copied all of its new bytes into the log.
- **Fix:** [The spool](../slow-clients.md) takes a frame whose length has no room in memory. Such a frame yields previews of 12 KiB, and the rest when its stream ends.
- **Siblings:** Relaying nodes use the same code.
- **Test:** `stalled_uploads_stay_within_the_limit_and_commit_later`, and those of `budgeted_frames`.
- **Cost:** If a spooled upload's connection ends silently, the next session resumes only after about 48 KiB for each second that it ran.
