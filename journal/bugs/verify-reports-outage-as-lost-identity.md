# `verify` reported a disk's outage as lost data

- **Found by:** a model tester of the core.
- **How it showed:** While every read failed, `verify` advised joining again in an empty directory. The store was intact.
- **Cause:** A failed read counts as zeros. Only a rebuild that had succeeded checked whether the failure persists.
- **Fix:** Every salvage makes that check before it returns its losses or its error.
- **Test:** `verify_reports_no_loss_while_every_read_fails`, seen failing. The tester's script passes.
- **Cost:** `verify` takes 2 s longer if a read fails.
