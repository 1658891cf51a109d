# The console waited offline, and misstated an allowance and a removed device's wait

**Found by** a model tester of the console.

**Symptom.** "Set it" took 30 s to fail offline. An allowance above its parent's free money was not explained. A removed device showed its id, and a wait that never ends.

**Cause.** The page ignored the connection, the parent budget and the removal in those places.

**Fix.** It refuses the change at once, names the parent's free money, and says that the removed device gets no decision.

**Siblings.** That device still shows minor units, because it has erased the budget that names the currency.

**Test.** `console_explains_an_allowance_above_its_parent_and_refuses_a_change_offline`, `console_of_a_removed_device_promises_no_decision`. Neither was run without the fix.
