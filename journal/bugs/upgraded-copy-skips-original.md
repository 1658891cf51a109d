# An upgraded copy did not await its original

**Found by:** a model tester of the fixes.

**Symptom:** fd4c218 synchronized a store and its copy. The original was upgraded first, synchronized, and saved a rule offline. An action with
`fresh_from` committed without that rule.

**Cause:** Only [its next sync](copy-of-earlier-release-is-not-awaited.md) wrote the original's record, although it had announced itself.

**Fix:** The store that finds several announcements writes the records of all of them. Until then the gate counts the announcements.

**Test:** `upgraded_copy_awaits_an_original_that_was_upgraded_before_it` failed without the fix.

**Cost:** An announced store that was deleted is awaited for 7.5 days.
