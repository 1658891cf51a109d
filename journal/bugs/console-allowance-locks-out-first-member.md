# The console's allowance form preselected a member

**Found by:** a model tester of the console.

**Symptom:** Typing an amount and saving stopped the owner from spending from the family's budget, with no way back.

**Cause:** The first name was the default, and the form did not say what an allowance forbids.

**Fix:** No member is preselected, the form states the effect, and "End it" removes the member and the limit.

**Siblings:** `budget set --member` names its member.

**Test:** `console_explains_an_allowance_and_ends_it`.
