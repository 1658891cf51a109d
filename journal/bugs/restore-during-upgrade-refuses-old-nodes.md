# A new cluster refused its members of the previous release

**Found by** a model tester of the operator's procedures.

**How it showed.** All disks were lost after one node of three was upgraded. In the emptied cluster that node refused the others.

**Cause.** A lineage that was created from the initial map listed no member as a speaker of Raft protocol 2.

**Fix.** It lists every member that the metadata leader has not heard speak protocol 3. Such a peer's map is checked before its packets count.

**Test.** `new_cluster_keeps_its_members_of_protocol_2` failed without the fix.

**Cost.** In a new cluster, each member that the leader had not heard reports its disk once.
