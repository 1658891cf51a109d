# An export counted a device's removal as its report

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** After `remove-device` had ended a restore hold, an export of a time just before the restore exited 0
  without that device's committed write.
- **Cause:** A removal drops the device from the missing reports, and the export looked only at those.
- **Fix:** The export fails if the log removes a device whose report is missing at that point.
- **Test:** `export_does_not_count_a_removal_as_a_report` failed before the fix. The script passes.
- **Cost:** The time between the last archived change and the restore then stays refused. So it does if another store
  reports a removal that the restore lost.
