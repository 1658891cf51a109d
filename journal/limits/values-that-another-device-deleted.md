# A new device must be given a pending value that another device deleted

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

So every design in which a new device syncs and stores no form of the value loses it. The store keeps the value.

`value_that_a_removed_device_deleted_survives_if_only_a_new_device_uploads_both_writes` runs this history.
