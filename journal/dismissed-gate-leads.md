# Leads about the gate that are no bugs

The verdicts are model-labelled, and come from reading the code.

- **A new leader records `unknown` after 4 s if the former one is paused or cut off.** It cannot tell that from a crash during the webhook,
  and every effect must get an outcome. `unknown` is true, stays charged and repeats nothing.
- **A transfer that reaches a written-off holder returns to the free pool.** The holder releases all that it has, which ends the write-off's
  charge. No money is lost or counted twice, and a transfer is retained only until an owner changes the budget, as a write-off does.
