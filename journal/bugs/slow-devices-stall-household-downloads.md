# A few slow devices stopped the pushes to a household's fast device

- **Found by:** a model tester of limits.
- **Symptom:** A new rule took 38 s to reach a connected hub.
- **Cause:** The slow sessions' output filled the household's 32 MiB, which stopped every session's download.
- **Fix:** The limit counts only memory, and a household that reaches it moves its output to [the spool](../slow-clients.md).
- **Siblings:** Catch-ups of the same household.
- **Test:** `stalled_downloads_delay_no_other_device_and_complete_later`, with its second limit.
