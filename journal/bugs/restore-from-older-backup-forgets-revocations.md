# A restore from a backup that preceded a rotation forgot it

- **Found by:** a model tester of restores.
- **Symptom:** A second restore, from the new lineage's archive with a directory from before the rotation, accepted the revoked admin token.
- **Cause:** The records of the retired credentials were lost with the first archive, and the first restore wrote none.
- **Fix:** A restore without the archive's settings retires each token and issuer of its backup in whose place the nodes accept another. Every stored state now has the trust root.
- **Remains:** A credential that both began and ended after the backup is in no record that survives. A shard restore retires nothing.
- **Test:** `new_lineage_retires_the_admin_token_of_a_backup_that_precedes_its_rotation` and `new_lineage_retires_the_issuer_of_a_backup_that_precedes_its_replacement`.
