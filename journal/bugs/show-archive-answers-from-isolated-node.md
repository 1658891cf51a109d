# `show-archive` answered from an isolated node

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It named a closed location.
- **Cause:** The node's failed confirmation was ignored.
- **Fix:** The status says whether it is confirmed. The client otherwise asks every node, and warns if none confirms it.
- **Siblings:** `restore` and `move-archive` use the same function.
- **Test:** `isolated_node_does_not_answer_for_the_archive`.
