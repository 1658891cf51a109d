# A repair waited for an idle library device until that wrote

**Found by** a model that checked the simulator, which hid it by writing for such devices (seed 816).

**Symptom.** A store stayed `Damaged` although the awaited device had synchronized and lacked the lost write.

**Cause.** Only a new write of that device ended the wait, and only the command line made one by itself.

**Fix.** The repair saves the item `\0sync-request/<device>`. That device deletes it when it arrives, and the delete is the new write. The
simulator no longer writes for devices.

**Test.** `a_sync_of_the_awaited_device_ends_the_wait_although_its_application_writes_nothing`. It failed before the fix.

**Cost.** One cached lookup in each step of a session. A device of fd4c218 does not know the item, and still needs a write.
