# A repeated request made a used and expired invite valid again

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** The invite enrolled a second device.
- **Cause:** The first [fix of repeated invites](retried-invite-is-created-repeatedly.md) derived every secret from the caller's `Idempotency-Key`, and an expired record is purged.
- **Fix:** Only the command's own random nonce derives a secret, together with a period that ends before the invite does.
- **Siblings:** An invite that a member's removal has revoked.
- **Test:** `only_a_retry_within_the_lifetime_gets_the_same_invite`.
- **Cost:** Retries on both sides of the end of a period create two invites.
