# A restore from a partial directory accepted a revoked service token

**Found by** a model tester of the operator's tools.

**How it showed.** After a rotation and the loss of every disk, a restore from a directory without `service.token` exited 0, and the old
token read the restored households.

**Cause.** `check_credentials` skipped a token or an issuer whose file was missing.

**Fix.** A whole restore, and a shard restore that recreates the metadata group, first require `service.token` and `authority.json`.

**Test.** `restore_refuses_a_directory_that_lacks_a_credential_to_compare` failed before the fix, and the script passes.

**Cost.** Those restores need a complete copy of the cluster directory.
