# An action of a deleted scope could not be named (K31, K134)

**Found by** a model tester of the gate. Another saw the service's `action/status` answer 404.

**Symptom.** An `unknown` effect could be neither reported nor refunded, and stayed charged. If another device had an action with that request id, the
name meant that action.

**Cause.** A name was resolved only through the scopes that exist.

**Fix.** `DeletedForms` adds the stored forms of deleted scopes: the submitter's from its index of request ids, and on a device those of shared scopes.
The status takes its request id from the caller. A report cannot have writes or a result, which the deletion has removed.

A refund id of a private scope needs the lost key, so later ones are hashed. One from before the deletion is then not recognized, and the gate refuses
a [further refund](refund-repeats-after-scope-deletion.md) instead of applying it twice.

**Siblings.** Status, wait, cancel, report and refund, on a device and in the service API. Audits and listings still omit such actions.

**Test.** `action_of_a_deleted_scope_has_a_status_and_takes_a_report` failed without the fix.
`refund_in_a_deleted_scope_applies_once_even_if_it_preceded_the_deletion` uses the new functions.

**Limit.** Only its submitter can name an action of a deleted private scope: nobody else can compute its stored id.
