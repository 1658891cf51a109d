# A peer gives a new device a value that another device deleted (open)

**Found by** a model that reproduced a documented limit.

**How it shows.** The phone's put and the hub's delete of it are both pending. A new device that syncs with the hub stores the value.

**Cause.** A pending put is [withheld](../withheld-values.md) only if its own device supersedes it.

**Why it is open.** No fix was built. The new device may be the first or the only one to upload both writes, and no peer can know
whether the cloud will find the delete unauthorized.

| Option | Consequence |
|---|---|
| Withhold the value, and upload the put without it | An unauthorized delete destroys a saved value on every replica. |
| Withhold it, and leave the upload to a device that has it | The new device's own writes depend on those, and wait for ever if these devices are lost. |
| Send the value encrypted for the cloud | Would keep all promises. It needs a key that survives restores and rotations, and new batch, store and protocol formats. |

**Test.** The script `leads/peer-sends-deleted-value` still fails.
