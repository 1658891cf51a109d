# An admin read fails when the node closes its idle connection

**Found by** the fleet runner, which could not verify 41 and 27 of 210,000 households in two runs of the million.

**Symptom.** At its HTTP connection limit a node closes the connection that has been idle longest. A request that crossed the close failed.

**Cause.** The admin client repeated a request for the cluster, but none for one node.

**Fix.** It sends a read up to three times if the connection closes before the response. The server cannot avoid the race: HTTP/1.1 has no way to announce the close of an idle connection.

**Siblings.** Requests for the cluster and the TypeScript client already repeat. A change for one node, such as `confirm-disk`, still goes once, and its error says that the node was not reached.

**Test.** `only_a_read_is_repeated_when_its_pooled_connection_closes`.
