# `recover-directory` returned revoked credentials

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Rotations during an archive outage exited 0, and a recovery undid them.
- **Cause:** They did not wait for the archive.
- **Fix:** They apply at once, save the new credential, and fail unless the archive has the change and the directory's copy. Damaged settings are an error for `recover-directory`, unless it has `--allow-gaps`.
- **Siblings:** The admin and service tokens and the device issuer, through the API too. A restore from an outdated directory is refused.
- **Test:** `rotation_fails_while_the_archive_lacks_it_and_no_restore_accepts_what_it_revoked`.
- **Failed attempt:** The loser of two concurrent rotations uploaded its directory too, and failed the winner's upload. An upload now needs the newest tokens, and is repeated after a conflict.
- **Cost:** During an outage such a command takes about 20 s to fail.
