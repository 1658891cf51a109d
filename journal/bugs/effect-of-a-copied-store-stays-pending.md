# The effect of a replaced store stayed pending

**Found by** a model review of the known issues.

**How it showed.** A store died during an effect and its copy took over. The action had no outcome, and refused a `failed` report.

**Cause.** Only a later process of the same holder ended a pending effect.

**Fix.** A new holder records `unknown` for the pending effects of its device that were decided before its first sync.

**Test.** `effect_of_a_replaced_store_becomes_unknown_until_that_returns` failed without the fix. The script passes.

**Cost.** An effect that the original still runs reads as `unknown` until it ends. One that it has not started becomes `not_run`.
