# A damaged hub accepted a removed device

**Found by** a model tester of device stores.

**Symptom.** An offline hub with one damaged page downloaded the household from a device that it had removed, and later
uploaded that device's write.

**Cause.** The rebuild discarded the log with its device records, and a device without a record counted as not removed. The
same mistake let a rebuilt store sync with a cluster that a restore had replaced.

**Fix.** The removed devices and the last restore are a document, which changes in the commit that shows them and has a copy in
`store.identity`. A rebuilt store that has no current copy accepts only
[a peer with its whole log](peer-cannot-repair-upgraded-store.md). A removed peer does not start a rebuild.

**Test.** `rebuilt_store_refuses_a_removed_peer_and_a_replaced_cluster`. It fails without the fix.

**Cost.** One commit at the first open of an existing store.
