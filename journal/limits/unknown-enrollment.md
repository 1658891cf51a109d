# An enrollment that no other store knows of (K4)

A restore without a complete archive loses a device's enrollment and its commit with an idempotency key. No other store had synchronized since.

Compare the run in which that device never joined. The backup, the archive and every store that can report are the same, byte for byte, so the
cloud acts the same in both. In the second run the hold must end and the key must commit. Hence it commits in the first run too.

| Attempt | Why it fails |
|---|---|
| Await each invite that the backup shows as unused | The invite may be in the lost part too, as in the test |
| End no hold without the operator | The operator's override then has the same result, and every other household waits for it |
| Confirm an enrollment only once it is archived | The product does that. This restore lacks the archive |

If any store or leaf knows the enrollment, or the device connects during the hold, the hold awaits it. Test:
`known_issue_hold_does_not_await_a_device_that_no_other_store_knows_of`.
