# A service action that 0.1.0 held for `fresh_from` was 404 after the upgrade

**Found by.** A model tester of upgrades, who saw it once.

**Symptom.** `action/status` answered that no action has the request id.

**Cause.** 0.1.0 stored only the action's wait, and the status looked only for a record.

**Fix.** The status is `held` while the wait exists, and `refused` once it has expired. The service submits the action again to
have it decided, as it did under 0.1.0.

**Test.** `service_action_of_which_only_the_wait_is_stored_is_held`, which failed without the fix.

**Cost.** One more item lookup for the status of a held or unknown action.
