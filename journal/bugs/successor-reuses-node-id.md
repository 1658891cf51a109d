# `init --from` an outdated directory reused a node id

**Found by** a model tester of backups, in the code.

**How it showed.** After another copy of the directory had added node 4, the successor's first node was 4 too, so it accepted the old node's certificate.

**Cause.** The highest id came only from the directory.

**Fix.** The command also asks the old cluster, for up to 2 s. See [the limit](../limits/successor-without-current-directory.md).

**Test.** `successor_of_an_outdated_directory_reuses_no_id_of_the_running_cluster` failed without the fix.
