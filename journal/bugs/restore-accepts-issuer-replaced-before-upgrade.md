# A restore accepted a device issuer that 0.4.0 had replaced

**Found by** a model that read the fix of [the tokens](restore-accepts-token-revoked-before-upgrade.md).

**Symptom.** With an outdated cluster directory, the restored cluster trusted the replaced issuer again.

**Cause.** Release 0.4.0 listed no replaced issuer, and an issuer that the archive lacks may also be a later one.

**Fix.** `authority.json` marks the issuers that this release generates. The restore compares an unmarked one with the archive's: the trust root in
its settings, or else the encrypted directory, which 0.4.0 stored too. Only the command can decrypt that, so a node returns it.

**Siblings.** `recover-directory` replaces an issuer that differs from the archived trust root. [Other restores](new-lineage-restore-revives-old-admin-token.md)
followed.

**Test.** `restore_refuses_a_device_issuer_of_an_earlier_release_unless_the_archive_has_it`.

**Cost.** After a replacement by 0.4.0 that the archive missed, the operator replaces the issuer once more before the restore.
