# The bindings' sync did not report a write that its repair had lost

**Found by:** a model tester of the clients.

**Symptom:** `sync` and `get_status` looked healthy, and only `verify` showed the loss.

**Cause:** Their records had no field for it.

**Fix:** `SyncReport.lost` and `Status.lost_writes`, as in the command.

**Test:** `test_sync_and_status_report_a_lost_write` in `crates/homestate-ffi/tests/python/test_device.py`.
