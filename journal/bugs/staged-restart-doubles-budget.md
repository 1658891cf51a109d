# A device spent 150 of a daily budget of 100 after a staged restart

**Found by** a model tester of the fix for [staged-restart-sends-expired-webhook](staged-restart-sends-expired-webhook.md).

**How it showed.** Six nodes stopped for 2 days, and one shard's three started first. A device spent 75 of escrow before the others started, and 75 afterwards.

**Cause.** While cluster time lagged, the ledger charged new spends to the period of the stop and refilled shares from it. Devices also took the lagging time as proof that their spends fell in that period.

**Fix.** While the time may be behind, a ledger absorbs no counters and grants nothing. A settlement is answered without a time, upon which the device discards its clock reading. A device's lookups and cancellations, whose answers are clock readings, get a retryable error.

**Test.** `escrow_spends_and_new_invites_do_not_use_a_cluster_time_that_is_behind` failed without the fix: the share was refilled to 38. The tester's script passes.

**Cost and limits.** Refills and a device's cancellations wait for the time. From reading the code, not tested: a refund or failure of an escrow spend that is reported during the lag may free nothing in the new period; a ledger that a cloud restore forked still absorbs counters during the lag; and a write-off during the lag is charged to the period of the stop.
