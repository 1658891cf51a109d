# After a restore, `add-node` reused the id of a reissued node

- **Found by:** a model tester of restores. It was an unreleased regression.
- **Symptom:** After a restore with a directory from before node 4, `add-node` took id 4, and that node exited.
- **Cause:** The restore keeps each reissued node's generation, and a new node has generation 0.
- **Fix:** Each new node gets an id above every one that has a generation.
- **Remains:** The id of a lost node that was neither reissued nor revoked is used again if the directory does not know it, as in 0.4.0.
- **Test:** `node_that_is_added_after_a_restore_gets_no_id_of_a_reissued_node`.
