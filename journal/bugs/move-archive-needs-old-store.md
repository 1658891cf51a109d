# `move-archive` failed while the old store was silent

- **Found by:** a model tester of deployment faults.
- **How it showed:** Each attempt timed out in the client.
- **Cause:** The comparison of the two locations read from the old one without a timeout.
- **Fix:** A store that is silent for 3 s is another location.
- **Test:** `a_silent_store_is_another_location` fails with the timeout removed. The script passes.
