# The console showed only the last of a payload's repeated keys

**Found by:** a model tester of the clients, as a lead.

**Symptom:** An approver did not see a value that a handler might use.

**Cause:** `JSON.parse` drops the earlier ones.

**Fix:** The page renames each repetition before it parses.

**Siblings:** Audits and results in them.

**Test:** `console_shows_an_approvals_content_and_answers_it`.
