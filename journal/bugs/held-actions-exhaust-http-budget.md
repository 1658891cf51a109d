# One household's waiting actions took a node's HTTP memory budget

- **Found by:** a model tester of the cloud node.
- **How it showed:** While 66 actions of 1 MB waited for an offline phone, every other household got 503 for lists and
  large writes.
- **Cause:** A request kept its body and its reservation until the response, on the receiving node and on the leader.
  Households had no shares.
- **Fix:** The receiving node sends a large action as a submission that does not wait, frees the body, and then waits
  with a status request. A household may take half of the budget.
- **Test:** `large_actions_wait_for_their_decisions_without_memory` in the `server` tests and
  `one_household_takes_at_most_half_of_the_budget` failed before the fix. The script passes.
- **Cost:** A household reads 8 pages at once on a node, not 16. A leader of the previous release ignores the new
  header, and waits with the body.
