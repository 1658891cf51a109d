# After a cluster restore, `revoke-escrow` recalled nothing

- **Found by:** a model tester.
- **How it showed:** An earlier directive came from a clock that was ahead, and the operator revoked escrow on the empty cluster.
- **Cause:** The restore kept that cluster's directive, whose generation was below the restored households'.
- **Fix:** The restore raises the kept directive's generation above the backup's.
- **Test:** `revocation_before_a_restore_follows_a_directive_from_a_clock_that_was_ahead`.
- **Cost:** One read of the cluster map.
