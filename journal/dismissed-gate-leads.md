# Leads about the gate that are no bugs

The verdicts are model-labelled, and come from reading the code.

- **A new leader records `unknown` after 4 s if the former one is paused or cut off.** It cannot tell that from a crash during the webhook,
  and every effect must get an outcome. `unknown` is true, stays charged and repeats nothing.
- **A transfer that reaches a written-off holder returns to the free pool.** The holder releases all that it has, which ends the write-off's
  charge. No money is lost or counted twice, and a transfer is retained only until an owner changes the budget, as a write-off does.
- **A lost store leaves its lists of predecessors in the log.** They change no decision, and are bounded by the actions that it held at once.
- **A write with an outdated token, or by a caller that has not read a delete, contests a commit that its device had.** Its author is the
  caller, whose read precedes the commit.
- **`Session.features` survives a change to an old leader.** `Link::restart_session` starts a new exchange, which has none until its `Welcome`.
- **A put with `replaces` that 0.1.0 stored gets 400 when it is retried.** The receipt is now read before the token. On the real programs, the cloud
  service and a daemon each returned the first version.
- **The recheck before an effect ignores tightened `roles` or `max_amount`.** Those decide the submission, whose decision is final. The documented
  recheck covers the reads, the grant, the expiry and the kind, so deleting the grant or the kind stops a pending effect.
