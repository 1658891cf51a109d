# An erasure that refused thousands of held actions stopped its household

**Found by** a model tester of load and limits.

**Symptom.** Every request failed with "the entry has 37771300 bytes", also after a restart.

**Cause.** `clear_pending_actions` refused all actions in one transaction, and the logged job repeated it before every message.

**Fix.** It stops in a full round, and writes the hold index once per round. The job has its old format, so a household that is stuck
continues after the upgrade.

**Siblings.** Lost reports got the same check. A device's removal makes the actions that do not fit overdue, and later rounds end them. The
outbox (256 effects) and the expiry of `fresh_from` waits (256 small records) are bounded by their limits.

**Test.** `erasure_and_removal_refuse_held_actions_in_bounded_rounds`.
