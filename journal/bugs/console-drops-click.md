# The console dropped a click while another was unanswered

**Found by** a model tester of the console.

**Symptom.** A booking whose Cancel was clicked was later committed and charged.

**Cause.** One flag blocked all clicks.

**Fix.** Only the button whose request runs is blocked, and it is dimmed.

**Test.** `console_runs_a_click_while_another_is_unanswered` failed before the fix.
