# A concurrent test could take the ports of an added node

- **Found by:** a model reviewer, from reading the code after a failed run of the server tests.
- **How it showed:** `added_node_gets_the_targets_and_one_without_them_leads_nothing` once timed out under load, and left no node's log.
  Over 500 runs in their own network namespaces passed, 220 of them with random pauses of the nodes. So did 12 parallel runs for 0.5.0 (K71), at a load average of 160.
- **Cause:** Not confirmed for that run. `cluster add-node` reserves the ports that it chooses only until it exits. Another test can
  take them before the node starts. The node then exits, and the cluster never becomes healthy.
- **Fix:** That test and `node_that_is_added_after_a_restore_ignores_a_replaced_issuer_in_its_files` reserve the ports in the test process.
  The end-to-end test in `connections/addresses.rs` still lets `add-node` choose them.
- **Test:** None reproduces the race. The first test now fails at once if a node has exited.
- **Cost:** None. The product is unchanged.
