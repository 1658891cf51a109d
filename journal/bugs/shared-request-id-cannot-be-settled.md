# Only its submitter could report or refund an action whose request id another device had used

**Found by:** a model tester of the gate.

**Symptom:** The service's refund got 400, "several other devices have an action with request_id".

**Cause:** A request id is unique only on its device, and a request could not name the device.

**Fix:** If no action has the given request id, `DEVICE:REQUEST_ID` names that submitter's. The error lists those names.

**Test:** `request_id_of_two_devices_is_refunded_by_its_qualified_name` was added with the fix.

**Limit:** The qualified name has the limit of a request id, 256 bytes.
