# A restore accepted tokens that 0.4.0 had revoked

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** With an outdated cluster directory, both revoked tokens worked again.
- **Cause:** Release 0.4.0 listed no retired token, and a token that the archive lacks may also be a later one.
- **Fix:** A new token has a suffix. One without it counts as revoked if the archive accepts other tokens.
- **Siblings:** [The device issuer](restore-accepts-issuer-replaced-before-upgrade.md). [Other restores](new-lineage-restore-revives-old-admin-token.md) followed.
- **Test:** `restore_refuses_a_token_of_an_earlier_release_that_the_archive_does_not_accept`.
- **Cost:** After a rotation by 0.4.0 that the archive missed, the operator rotates once more before the restore.
