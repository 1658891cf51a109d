# A sync during a hold reset `max_staleness_s`

**Found by.** A model tester, on real processes.

**Symptom.** A restore lost a grant's confirmed deletion. A hub synchronized during the hold, and ran an escrow action
12 s after the deletion, under a bound of 10 s.

**Cause.** `Holder::record_confirmation` reset the copy's age at each exchange, although a held cloud may lack confirmed
writes.

**Fix.** It leaves the age unchanged while the replica shows a hold.

**Test.** `sync_resets_staleness_only_after_the_hold`, which failed without the fix.

**Cost.** A kind with `max_staleness_s` is held once a hold outlasts that bound.
