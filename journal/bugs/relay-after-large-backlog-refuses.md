# A relay made a peer with a large backlog refuse new devices

**Found by** a model that reproduced the remainder of [an earlier fix](peer-with-early-backlog-refuses.md).

**How it showed.** A hub with 14 MB of unsent writes caught up from a peer that withheld a value, and was then relayed another such
transaction. Each new device failed with "this device has too many unsent writes to serve a catch-up".

**Cause.** The hub knew that its log needed no relayed write only while it had no other required write.

**Fix.** It stores the required writes from before the relays. Its catch-ups end with only those, until a put without its value has a position.

**Test.** `hub_with_a_large_backlog_and_an_incomplete_log_serves_a_catch_up_after_a_relay_without_a_value` failed before the fix, and the
script passes.

**Cost.** The document `required-relays` replaces `elided-puts`, which no release wrote.

**Limit.** The refusal remained for a required write with unknown dependencies, until [a later fix](positioned-relay-after-backlog-refuses.md).
