# MCP's `erase` removed an owner's required rule

**Found by:** a model tester of the clients.

**Symptom:** With `--allow-erase memory/`, the model erased a rule that `forget` refuses to delete.

**Cause:** The request had the device's rights.

**Fix:** It carries the model's `Delegation`. The authority applies the rule of `forget` to the prefix, and to every
`writers` prefix and required read under it. A check on the device was rejected, because its policy may be outdated.

**Siblings:** `remember`, `forget`, `resolve_conflict` and actions already declared the delegation. No tool deletes a
scope or removes a member.

**Test:** `a_model_erases_only_what_the_clouds_policy_lets_it_forget` fails on 0.4.0. Its device's policy is outdated.
