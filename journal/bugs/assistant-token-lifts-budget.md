# `http-token` lifted the budget that bounds unapproved spending

**Found by:** a model tester in the role of a user.

**Symptom:** The assistant refunded its own webhooks and raised the limit, and so spent any total without an approval.

**Cause:** Only the policy and removals needed an approver's rights.

**Fix:** Every change of a budget and every refund need them while the policy has an approval rule. The commands have them.

**Siblings:** A report with a lower `charged` also frees money. See [its fix](assistant-token-lowers-charge.md).

**Test:** `only_the_approval_token_approves_or_drops_the_rule`.

**Cost:** An upgrade step for programs that change budgets or refund with `http-token`.
