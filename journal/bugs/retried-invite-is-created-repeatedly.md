# One `household invite` created several invites

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Three open invites after a short archive outage.
- **Cause:** Each retry drew a new secret.
- **Fix:** The command sends a random nonce, from which the node derives the secret.
- **Siblings:** Not covered: other callers of the admin API, and a signed-in member's invites.
- **Test:** `invite_that_is_repeated_during_an_archive_outage_is_created_once`.
