# A peer with a large backlog refused new devices once a relayed put had a position

**Found by** a model, as a remainder of [two](relay-after-large-backlog-refuses.md) [fixes](relay-before-catch-up-refuses.md).

**How it showed.** A hub with 14 MB of unsent writes was relayed a put without its value, with its overwrite, and then got the position of
only the put. Each new device failed with "this device has too many unsent writes to serve a catch-up".

**Cause.** The catch-up must end with the overwrite and with all that this may depend on, which is every write that arrived earlier. Those
travelled as one transaction of at most 12 MiB.

**Fix.** Above that size they travel as parts, in their own transactions. The receiver stores them with its staged catch-up, and shows them
together with the log. It reports its stored parts at the start, so a later session sends only the rest. If another sender ends the
catch-up, the parts are discarded, and a session that relies on them fails before it applies a further write.

**Rejected.** A relay that lists its dependencies helps neither for a transaction from fd4c218 nor for real dependencies above 12 MiB.
Parts in the session's memory have no bound, and cannot be resumed.

**Tests.** `hub_with_a_large_backlog_serves_a_resumable_catch_up_after_a_relayed_put_has_a_position` and
`catch_up_in_parts_fails_once_another_sender_has_discarded_its_parts`. The script failed before the fix, and passes. With
`--max-batch-bytes 1`, 1,500 simulator seeds sent 257 such messages and had no violation.

**Cost.** The feature `REQUIRED_PARTS`, the message `RequiredPart`, and the documents `required-parts` and `required-part/<index>`. The
receiver writes those values twice. An interrupted part, of 384 KiB or one transaction, is sent again from its start.

**Limit.** A receiver that runs fd4c218 is still refused.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
