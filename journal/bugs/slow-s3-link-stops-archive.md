# A full segment never passed a slow link

- **Found by:** a model tester of deployment faults.
- **How it showed:** At 2 Mbit/s each upload of 8 MiB was aborted after 30 s and started again.
- **Cause:** The client's timeout covered the whole request.
- **Fix:** The client shows no progress of an upload, so a large one has 30 s plus its time at 128 KiB/s. If it times
  out and the store answers, it is repeated with the time for 16 and then 2 KiB/s.
- **Test:** `slow_transfers_are_not_aborted` in the tests of `homestate-backup` failed before the fix. The script
  passes.
- **Cost:** A store that goes silent during a full segment is noticed after 94 s instead of 30.
