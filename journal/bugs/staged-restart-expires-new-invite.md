# An invite that was created during a staged restart expired seconds later

**Found by** a model tester of the fix for [staged-restart-sends-expired-webhook](staged-restart-sends-expired-webhook.md).

**How it showed.** Six nodes stopped for 2 days, and three started first. A one-day invite from that time was refused as expired once the others had started.

**Cause.** Its expiry was computed from the lagging cluster time.

**Fix.** Creating an invite fails with a retryable error while the time may be behind.

**Test.** `escrow_spends_and_new_invites_do_not_use_a_cluster_time_that_is_behind` expects status 503. Without the fix it failed at its earlier assertion on escrow. The tester's script needs the creation to succeed, so it ends with a setup error; its control passes.

**Cost.** No invite can be created until enough clocks agree.
