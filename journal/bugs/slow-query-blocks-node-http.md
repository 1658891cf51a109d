# Reads behind one household's long request stopped a node's HTTP service

- **Found by:** a model tester of the cloud node.
- **How it showed:** 600 reads that waited for one household took all 512 blocking threads, and `/healthz` and other
  households timed out.
- **Cause:** Each waited for a blocking lock on a thread of its own, also after its client had left.
- **Fix:** The queries of a household first wait for an asynchronous lock, so it has one such thread at most.
- **Test:** `reads_that_wait_for_one_household_leave_threads_for_another` in the `server` tests blocks a read on a FIFO,
  so it does not depend on a slow request. It failed before the fix. The script passes.
- **Cost:** None.
