# Forty slow downloads made an idle node refuse other households

- **Found by:** a model tester of limits.
- **Symptom:** Every catch-up of another household got "the server is overloaded" for minutes.
- **Cause:** Each unsent record of 8 MB stayed charged, and together they reached `max_bulk_bytes`.
- **Fix:** Unsent output stays in memory only while a quarter of the limit is free. [The spool](../slow-clients.md) takes the rest.
- **Siblings:** Live pushes, replies and relays.
- **Test:** `stalled_downloads_delay_no_other_device_and_complete_later`.
- **Cost:** Without room on the disk, the node refuses new bulk sessions as before.
