# A peer gives a new device a value that another device deleted

**Found by** a model that reproduced a documented limit.

**How it shows.** The phone's put and the hub's delete of it are both pending. A new device that syncs with the hub stores the value.

**Cause.** A pending put is [withheld](../withheld-values.md) only if its own device supersedes it.

Two promises meet here. A new device gets no deleted value, and a saved value survives a delete by a device that was removed.

1. The phone saves a value, and relays it to the hub.
2. The hub deletes it. Neither write has reached the cloud.
3. A tablet joins and syncs with the hub.
4. The phone is destroyed. The hub is stolen and removed.
5. The tablet uploads both writes.

At step 3 the hub cannot tell this history from one that ends there: its rights suffice, and any device can be removed later. After
step 5 the cloud must show the value beside the delete. It has heard only from the tablet. So the bytes that the tablet got in step 3
must determine the value, or that value is lost.

| Design | Result |
|---|---|
| Withhold it if the sender's policy allows the delete | The value is lost at step 5. Tried: with that condition in `PendingPrefix::push_write`, the test below fails |
| The same, and a later removal leaves such a delete in force | The same loss, by a device that no longer has any right |
| The sender or the author stays responsible | Neither reaches the cloud after step 4 |
| The tablet's upload waits for a device that has the value | The value is lost, and the tablet's own writes wait until the phone is removed |
| The hub refuses new devices until it has reached the cloud | Nothing is lost, but a household without a cloud can enroll nobody after such a delete |
| The tablet gets the value encrypted for the cloud | Not ruled out, and not built. The tablet still stores the value, though it cannot read it. The key must outlive every restore, also to a backup from before its creation, and each possible leader must know the format |

**Fix.** Every design in which a new device syncs and stores no form of the value loses it. So the hub refuses the new device, which
needs the cloud to enroll anyway. A device that already has one of the hub's pending writes is not new, so a household without a cloud
keeps synchronizing. Serving only the writes before the put was rejected: the session would report a synchronization that did not happen.

**Test.** `peer_refuses_a_new_device_until_the_cloud_has_a_value_that_another_device_deleted`.
