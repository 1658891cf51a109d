# A relay before its own catch-up made a peer with a large backlog refuse new devices

**Found by** a model, as a remainder of [an earlier fix](relay-after-large-backlog-refuses.md).

**How it showed.** A hub with 14 MB of unsent writes was relayed a put without its value, and then caught up from a peer whose log lacked
a value. Each new device failed with "this device has too many unsent writes to serve a catch-up".

**Cause.** The catch-up deleted the record of which required writes the log does not need.

**Fix.** It adds its own required writes to those that the log needs, and keeps the record.

**Test.** `hub_with_a_large_backlog_serves_a_catch_up_if_a_relay_without_a_value_preceded_its_own` failed before the fix.

**Cost.** None.
