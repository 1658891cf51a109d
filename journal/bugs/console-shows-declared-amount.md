# The console showed a declared amount, and a pending effect as complete

**Found by:** a model tester of the console.

**Symptom:** The rows did not add up to `spent`. An action whose effect had yet to run was green, and another device's
audit lacked its payload without a note.

**Cause:** A row used only `spend` and `state`.

**Fix:** It shows the charge beside the declared amount, says that a commit has no outcome yet, and says what an audit
omits.

**Siblings:** The overview, the history and "Why?".

**Test:** `console_shows_all_that_an_approval_releases_and_the_real_charge`.
