# A new device that had synchronized with the cloud got a deleted value from a peer

**Found by** a model tester of earlier fixes.

**Symptom.** The value was in the new store's files, although the device had followed the refusal's advice.

**Cause.** A device counted as new only while its own log lacked its enrollment.

**Fix.** It is also new while the peer's log lacks that. The refusal now names the one remedy, a sync of the peer with the cloud.

**Siblings.** [A peer that learns of the enrollment from a third device](peer-with-enrollment-sends-deleted-value.md).

Also open: a device that has synchronized before the cloud gets the put later receives it with the log, as every enrolled device does.

**Test.** `a_new_device_with_the_clouds_log_still_gets_no_deleted_value`.

**Cost.** The refusal lasts longer. The value cannot be omitted, because the delete may prove unauthorized (K150).
