# A device whose enrollment a restore had lost could not be removed

- **Found by:** a model tester of the operator's tools.
- **How it showed:** It synchronized as an owner and was in no device list. Each removal failed with "not in this household".
- **Cause:** Its certificate is valid without a record, and only a store that had downloaded the record could report it.
- **Fix:** After a restore without a continuous archive, the removal of an unlisted id writes a removed placeholder. A reported
  enrollment replaces the placeholder's identity, and keeps its removal.
- **Test:** `device_whose_enrollment_a_restore_has_lost_can_be_removed` failed with the previous program. The script passes.
- **Cost:** In such a household, the removal of a mistyped id succeeds.
- **Limits:** The device is [listed](lost-enrollment-stays-unlisted.md) only from its next sync on.
