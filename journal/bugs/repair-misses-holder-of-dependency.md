# A repair did not wait for a device that had the lost dependency

**Found by** a model that read the repair (first row), and a model tester of device stores (the others).

**Symptom.** A store uploaded a reference without its damaged document, which a peer still had.

| Cause | Fix |
|---|---|
| The peer's acknowledgement never arrived | The transfer is recorded before the message leaves |
| Damage also destroyed the record of authors or of peers | The write waits for every enrolled device |
| fd4c218 had saved the write, and kept no such record | The same. The record lists the device's own actors too, so an unlisted actor shows this case |

**Tests.** `a_write_waits_for_a_damaged_one_that_a_peer_has_received_and_not_acknowledged` and
`write_waits_for_every_device_if_the_holders_of_its_damaged_dependency_are_unknown`. Both failed before the fix.

**Cost.** A step that sends new pending writes to a peer commits first, in place of the commit at the acknowledgement. If that commit fails, as
on a full disk, the writes are still sent, because the peer may then have their only safe copy.
