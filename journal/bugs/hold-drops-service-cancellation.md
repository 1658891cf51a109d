# A hold answered the service's cancellation with 404, and the action then ran

**Found by.** A model tester, on real processes.

**Symptom.** A restore lost a held action of the cloud service. Its cancellation got 404. A store then reported the
action, which committed and sent its webhook.

**Cause.** `restore::check_request` did not cover a cancellation or a status request.

**Fix.** During a hold both get 503 for an action that the log lacks. The cancellation is not stored, because a record
needs the action's content hash.

**Test.** `unreported_action_is_not_called_unknown`, which failed without the fix.

**Cost.** The service must retry, and the action may commit first. The status of an unknown action takes a round of the
authority.
