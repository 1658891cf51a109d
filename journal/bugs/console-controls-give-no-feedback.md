# Five of the console's controls gave no feedback

**Found by:** a model tester of the console.

**Symptom:** An error could not be dismissed, a search hit beyond character 2,000 could not be seen, a correction that left the
results had no confirmation, Next stayed at the page's bottom, and Enter did not submit an allowance.

**Cause:** The page had no code for them.

**Fix:** "Dismiss", "Show all", "Saved KEY", a scroll to the section's start, and Enter as a guarded click.

**Siblings:** Every pager. The error of a refresh stays while it is true.

**Test:** `console/controls.rs`.
