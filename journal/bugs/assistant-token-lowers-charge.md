# `http-token` freed money by reporting a lower charge

**Found by** the model that fixed [the refunds](assistant-token-lifts-budget.md).

**Symptom.** Under an approval rule the assistant reported `charged: 0` for an effect that had succeeded, and could spend the amount again.

**Cause.** A report needed no approver's rights, although it has the effect of a refund.

**Fix.** While the device's policy has an approval rule, lowering the charge of an executor's pending or succeeded effect needs those rights. The command has them.

**Siblings.** MCP and the bindings' `call` take the same path. An action without an executor, and an `unknown` outcome, still take any report: only their caller knows
what happened. A report works offline, so it is checked against the device's policy and not the cloud's.

**Test.** `only_the_approval_token_approves_or_drops_the_rule`.

**Cost.** An upgrade step for programs that correct such a charge with `http-token`.
