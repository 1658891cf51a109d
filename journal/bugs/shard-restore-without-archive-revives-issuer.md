# A shard restore without an archive brought back a replaced JWT issuer (K43)

- **Found by:** a model developer of sign-in, by reading.
- **Symptom:** The survivor's or the directory's earlier issuer was accepted.
- **Cause:** Nothing that survived had a change through the admin API.
- **Fix:** Without an archive, a recreated metadata group refuses JWTs until the next `set-auth`, and keeps only the provisioning token of the cluster directory. The command warns of both.
- **Siblings:** `--no-archive`, `--new-lineage`, a stopped archive, and lost settings with `--allow-gaps`.
- **Test:** `shard_restore_without_an_archive_accepts_no_jwt_until_the_next_command`.
- **Cost:** The operator repeats `set-auth` even if nothing was missed.
