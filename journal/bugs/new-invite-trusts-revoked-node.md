# A new invite listed and trusted a revoked node

**Found by** a model tester of the operator's commands.

**How it showed.** After the procedure for a stolen node, joining devices sent their invite secrets to that node.

**Cause.** Without a spare node a revoked one stays active, so its address was listed. The invite had no revoked ids. A third cause showed in the code: a joining device did not store the revoked ids that its enrollment returned.

**Fix.** Address lists omit revoked nodes. An invite carries the revoked ids, the new store saves them, and a renewal only adds to them.

**Test.** `new_invite_and_its_device_refuse_a_revoked_node` found the address in the invite of the previous release's binary.

**Cost and limits.** The ids follow the invite's earlier payload, one to five bytes each, and earlier releases ignore them. They are saved in a second transaction, so a device that crashes directly after its store's creation learns them at its first renewal.
