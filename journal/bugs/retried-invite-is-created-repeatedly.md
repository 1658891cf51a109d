# One `household invite` created several invites

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Three open invites after a short archive outage.
- **Cause:** Each retry drew a new secret.
- **Fix:** The command sends an `Idempotency-Key`, from which the node derives the secret, as for the provisioning token.
- **Siblings:** Not covered: a caller of the admin API that sends no key, and a signed-in member's invites.
- **Test:** `invite_that_is_repeated_during_an_archive_outage_is_created_once`.
