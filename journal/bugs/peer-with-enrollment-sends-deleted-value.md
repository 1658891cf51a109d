# A peer that knew a new device's enrollment sent it a deleted value

**Found by** a model developer, as a sibling of [an earlier fix](peer-sends-deleted-value-after-cloud-sync.md).

**Symptom.** The peer had learned of the enrollment from a third device, and then relayed a put that was deleted before it.

**Cause.** The refusal depended on the peer's log at the time of the session, not at the time of the delete.

**Fix.** A peer refuses while an unsent delete precedes the receiver's enrollment by both its read position and its time. The position alone would
refuse after every delete on a device whose log is old, and the time alone for a slow clock.

**Siblings.** A deleter whose clock is ahead is not recognized, which stays open as `fast-clock-sends-deleted-value`: without the time, its delete
looks like a later one on a device whose log is old, and no peer knows the offset of that clock. A put that its own device has deleted still reaches a device that needs no catch-up.

**Failed attempt (K9).** Refusing for a delete beyond the first 8 MiB of unsent writes brought back [an earlier bug](hub-refuses-catch-up-after-withheld-value.md): a hub with
a large backlog served no new device. That stays open, as `known_issue_new_device_gets_a_value_whose_delete_follows_more_than_one_transaction_can_hold`.

**Tests.** `a_new_device_gets_no_deleted_value_from_a_peer_that_knows_its_enrollment`,
`a_delete_that_follows_an_enrollment_refuses_no_peer_although_its_log_or_its_clock_is_behind`.

**Cost.** A peer's `Hello` reads the unsent writes up to the first that both have, within the limit of one transaction's count. It was not timed.
