# A copied device's write contests a commit that it had from a peer

**Found by** a model developer, as the remainder of [a fix](../bugs/peer-write-after-commit-contests.md).

**Cause.** An acknowledgement names its device and not its store. Once a device has had a second store, a write may be that store's, so no
acknowledgement covers it. A device that runs fd4c218 writes none.

**Not attempted.** Each actor of such a device could acknowledge the other devices' pending commits, as it does its own.
