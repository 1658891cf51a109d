# A restore checked one node's credentials

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a cluster restore, a node with the files of its first deployment served every household to a
  revoked service token.
- **Cause:** `prepare_restore` asked one random node, skipped the admin token, and accepted files from during a
  rotation.
- **Fix:** It checks both tokens and the issuer on every node that is up. A second token is refused unless the
  directory's own files show that rotation. If a node is down, the checked values go into the cluster map, which
  overrides its files.
- **Test:** `restore_refuses_a_single_node_whose_files_have_a_replaced_token` in the `server` tests failed before the
  fix. The script passes.
