# An erasure during a backup stays in every later backup

**Found by:** a model tester of the operator's tools under load

**Symptom:** A value that was erased while a backup uploaded its household stayed at the location for 15 to 30 days,
despite `--keep 1`.

**Cause:** The upload looked for an erasure only before its first chunk, and recorded a head after the erasure. The next
backup took the erasure for covered, and reused the chunks.

**Fix:** The upload compares the horizon before and after. If it has moved, the pack with the household's state gets an
age that no backup reuses, so the next one uploads the household whole and drops its older packs. Starting the upload
again was rejected, because repeated erasures could starve it.

**Siblings:** A scope's deletion and a member's removal raise the same horizon. The second pass of a new archive session
keeps the mark. Backups that 0.4.0 made in such a race are not detected, and expire within 30 days or at `backup
--full`.

**Test:** `a_value_that_is_erased_during_its_upload_leaves_with_the_next_backup`.

**Cost:** One more lookup for each changed household. After the race, the other households of that pack (1 MiB) are
uploaded whole once.
