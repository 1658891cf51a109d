# A device kept spending after a renewal reported its removal

**Found by:** a model tester of the operator's tools.

**Symptom:** After an issuer replacement, `sync` printed the removal or the deletion, and the next escrow action
committed.

**Cause:** Only a session's close reason was stored, and a device with no valid certificate gets no session.

**Fix:** A refused renewal stores the equivalent close reason. Refusals are text, so the device compares them with the
functions that build the two texts. That also works with nodes of the previous release.

**Test:** `device_whose_renewal_reports_a_removal_or_a_deletion_stops_spending` in the server tests failed before the
fix.
