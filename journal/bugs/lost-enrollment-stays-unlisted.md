# A device whose enrollment a restore had lost stayed unlisted

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The device first synchronized after a restore from a second location. It had an owner's access, and was in no device list.
- **Cause:** No store had downloaded its record, and nothing created one from its certificate.
- **Fix:** At the end of its backlog, the authority writes a placeholder with its member and role. A reported record replaces that.
  A placeholder begins no hold, and does not count as a version of a reported removal.
- **Test:** `device_whose_enrollment_a_restore_has_lost_is_listed_after_its_sync` failed with the previous program. The script passes.
- **Cost:** One more lookup for each session of a household that was restored without a continuous archive.
- **Failed attempt:** Awaiting a placeholder in the next restore. The stores of three replication property tests neither enroll nor
  report, so their holds never ended. A [later fix](placeholder-device-is-not-awaited.md) makes them report.
- **Limits:** Its name is `unknown`. A relayed session does not carry its key, so until a store reports its record, a
  [new issuer](../archive-register.md) still locks it out. Storing the key [would keep a thief's device too](k45-new-issuer-locks-out-unknown-device.md).
