# A peer gives a new device a value that another device deleted (open)

**Found by** a model that reproduced a documented limit.

**How it shows.** The phone's put and the hub's delete of it are both pending. A new device that syncs with the hub stores the value.

**Cause.** A pending put is [withheld](../withheld-values.md) only if its own device supersedes it.

**Why it is open.** Withholding it [loses a saved value](../limits/values-that-another-device-deleted.md) if the deleting device is removed.
Only encryption for the cloud would avoid both, and that was not built.

**Test.** The script `leads/peer-sends-deleted-value` still fails.
