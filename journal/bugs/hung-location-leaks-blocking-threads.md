# A hung directory took a thread every 9 s

- **Found by:** a model tester of deployment faults.
- **How it showed:** After `stop-archive`, the blocked threads grew by 6 a minute.
- **Cause:** The retry of the stop mark put a timeout around a blocking call, which cannot be cancelled.
- **Fix:** One opening runs at a time for each location, and each stop mark has one task, without a timeout.
- **Test:** `cancelled_calls_for_a_hung_location_leave_threads_for_another` fails without the lock. The
  script passes.
