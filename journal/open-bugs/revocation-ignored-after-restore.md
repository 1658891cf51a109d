# After a cluster restore, `revoke-escrow` recalls nothing if an earlier directive came from a clock that was ahead

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/revocation-ignored-after-restore.py`.

**Trigger.** A node whose clock is ahead takes `resume-escrow`. The cluster is lost, and the operator runs `revoke-escrow` on the empty cluster before the restore.

**Cause.** `start_restore` keeps the empty cluster's directive, whose generation is below the restored households'.

**Planned fix.** The restore raises the kept directive's generation above the backup's.
