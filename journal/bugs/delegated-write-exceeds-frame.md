# A delegated write with many prefixes stopped its device's sync

- **Found by:** a model tester of the clients.
- **How it showed:** The daemon saved a `write/delegated` with 40,000 `allowed_prefixes`. Every later sync exceeded the frame limit.
- **Cause:** Each prefix adds a system write that the transaction limit does not count. The list was also copied for each write.
- **Fix:** A write or an action declares at most 256 prefixes, which is checked before the save. The writes share the list.
- **Test:** `too_many_allowed_prefixes_are_refused_before_the_save`, which failed without the fix.
- **Cost:** One MCP action cannot write under more than 256 different `--allow-write` prefixes.
