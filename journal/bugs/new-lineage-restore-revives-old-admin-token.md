# `restore --new-lineage` accepted an admin token and an issuer that 0.4.0 had replaced

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With an outdated cluster directory, the revoked admin token created an invite.
- **Cause:** The comparison of credentials from before 0.5.0 was split between the command and the node, and both parts ran only in a restore from the archive.
- **Fix:** One function of the command compares tokens and issuer. Whole restores, new lineages, drills and shard restores that recreate the metadata group call it. A state that this release wrote is later than any credential of 0.4.0, so a difference is then certain.
- **Siblings:** A drill also skipped the list of retired credentials. Damaged settings fall back to those of the last backup.
- **Test:** `new_lineage_and_drill_refuse_a_replaced_admin_token_or_device_issuer`. `shard_restore_refuses_the_nodes_that_only_the_archive_shows_as_revoked_or_reissued` has the shard restore's call.
- **Cost:** If 0.4.0 wrote the location and then replaced a credential, nothing shows the order. The restore refuses, and `--reset-credentials` asserts that the directory is the later one.
