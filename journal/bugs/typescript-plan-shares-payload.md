# Overlapping submissions of a TypeScript plan shared their payload

**Found by:** a model tester of the clients.

**Symptom:** Three messages went to the third recipient.

**Cause:** `Plan` awaited its reads before anything copied the action.

**Fix:** It copies its arguments in the call.

**Siblings:** `submitGroup`, `declareReads` and the options.

**Test:** `a plan's submission keeps the arguments of its call`.
