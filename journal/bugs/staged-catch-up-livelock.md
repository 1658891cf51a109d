# Two senders discarded each other's staged catch-up for ever

**Found by** a model tester of the device.

**How it showed.** A new device was connected to the cloud and to an offline hub with an unsent overwrite. It showed no item
after 480 s and 310 MB, for a household of 15 MB.

**Cause.** Neither sender could resume the other's catch-up, so the first chunk of each new session discarded it.

**Fix.** The cloud may always take over, and so may the first peer. The next takeover by a peer needs one further attempt that
finds the catch-up unchanged, the one after it two, and so on. The counts are a document of the store, so alternating short
sessions of separate processes end too. A displaced session cannot add chunks whose requirements neither include those of the
staged ones nor are included in them, because then neither sender might be able to finish.

**Rejected.** A lease of the delivering session does not cover alternating short sessions. A fixed delay is too short for
some links, and needs a clock that survives restarts.

**Tests.** The three tests of `takeovers` in the `replication` tests failed before the fix. The simulator accepts the
refusal as it does the other errors of a lost catch-up, and still requires convergence.

**Cost.** A refused peer session ends with an error and is retried, so that peer relays nothing to the device until the
catch-up ends. The document `takeovers` is new, and an older version ignores it.
