# A restore on emptied nodes named a wrong cause after an initial node's removal

**Found by** a model tester of the operator's tools.

**Symptom.** The documented steps failed after 30 s with "the nodes do not reach each other".

**Cause.** Empty nodes form a cluster only with every initial node. The command skipped a removed one, and the manual named `cluster init --from` only for other hosts.

**Fix.** `restore` and `bootstrap` refuse at once, and name `cluster init --from`, which works on the same hosts. The manual has that step.

**Rejected.** Bootstrapping the removed node would send the admin token and every household to a revoked host. `prepare_restore` already refuses such a cluster.

**Test.** `restore_after_the_removal_of_an_initial_node_needs_a_successor`. The script is [replaced](../replaced-tests/0.5.0-73-operator-finds.md).
