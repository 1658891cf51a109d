# A charge that was reported while cluster time lagged went to a period that had ended

**Found by** a model tester of the operator's tools. It was a regression of [the fix of a doubled budget](staged-restart-doubles-budget.md).

**How it showed.** After a stop of all nodes for two days, one node's clock was slow. An escrow purchase declared 10 and reported 90.
The ledger showed 10, and the gate committed another 90 against a limit of 100.

**Cause.** That fix deferred only the holders' counters. Credits and write-offs still went to the ledger's period, which the
corrected time then closed. Nothing in the log said that counters were due, so a new leader did not absorb them either.

**Fix.** No step charges a ledger while the time may be behind. It writes the item `\0deferral` instead. The first round with a known
time, under any leader, absorbs the counters, completes the write-offs and applies the credits before it evaluates a message. Ledgers that a
restore forked meanwhile are computed again.

**Test.** `reported_charge_of_an_offline_spend_counts_before_the_next_decision` failed without the fix. The tester's script passes once its setup
accepts `waiting_for_clocks` from `cluster status`, which it had expected to exit 0.

**Cost.** One new system item, which earlier releases ignore. The end of a lag scans the records of each household that was active in it.
`budget show` lacks these charges until then.
