# A peer with a large backlog from before its first catch-up served no new device

**Found by** a model that reproduced the remainder of [an earlier fix](hub-refuses-catch-up-after-withheld-value.md).

**How it showed.** A hub saved 14 MB and then caught up from a phone with an unsent overwrite. Each new device then failed with
"this device has too many unsent writes to serve a catch-up".

**Cause.** The order of arrival is a store's only record of dependencies. So the required writes, which end each catch-up as one
transaction, included every write that had arrived before them.

**Fix.** A sender lists the dependencies among its required writes, and says so by the feature `REQUIRED_DEPENDENCIES`. The receiver
stores that set, and ends its own catch-ups with only it. The backlog follows as an ordinary upload.

**Test.** `peer_whose_large_backlog_precedes_its_first_catch_up_serves_a_catch_up_with_the_dependencies_of_its_required_writes`, and the
script `leads/peer-with-early-backlog-refuses`, which failed before the fix.

**Cost.** One feature bit, and the document `required-closure`.

**Limit.** The refusal remained for a required write with unknown dependencies, until [a later fix](positioned-relay-after-backlog-refuses.md).
