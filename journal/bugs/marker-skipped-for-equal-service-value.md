# An equal value of the cloud service was taken for a marker

**Found by:** a model tester.

**Symptom:** An owner and the service concurrently put the same value, and a forbidden write replaced the owner's
version. The service's next put removed the only copy of that value.

**Cause:** `copy_logged_values` took any later equal version of `DeviceId::CLOUD` for the marker of an earlier round.

**Fix:** It excludes the service's writes with `is_requested_write`, which `get_implicit_basis` uses too.

**Test:** `equal_value_of_the_cloud_service_does_not_replace_a_marker` failed before the fix.
