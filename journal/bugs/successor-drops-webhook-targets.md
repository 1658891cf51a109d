# A restored successor had no webhook targets

**Found by** a model tester of the operator's tools.

**How it showed.** After `init --from` a directory without `nodes/`, the restore exited 0, and every cloud action ended as `not_run`.

**Cause.** The targets are edited on the hosts, and nothing recorded that the lost cluster had any.

**Fix.** The backup records that. A restore into a cluster with the same node issuer and no targets refuses, unless its outbox is paused.

**Test.** `restore_refuses_a_successor_without_the_webhook_targets_unless_its_outbox_is_paused` failed before the fix.

**Cost.** A drill on a successor without targets needs `pause-outbox` first.

**Limit.** A location that only fd4c218 has written has no such record.
