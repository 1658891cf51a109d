# Followers accepted no write while only the leader's device port was cut

**Found by** a model tester of the nodes, as a lead.

**How it showed.** With the packets to the leader's device port dropped, both other nodes answered 503 or nothing, for each of three leaders.

**Cause.** Requests and sessions are forwarded to that port, and consensus, which uses another, saw a healthy leader.

**Fix.** A node whose forwarding fails or takes a second probes the port by TCP. After three failures, and if it reaches another node's
port, it tells the leader in its packet headers. The leader hands over its shards until a probe succeeds.

**Test.** `leadership_leaves_a_node_whose_device_port_is_unreachable` runs real processes, and timed out without the fix.
`node_whose_client_port_is_closed_leads_nothing_until_that_ends` covers the return. With dropped and with rejected packets, all
three nodes accepted writes again within 10 s. In nine later runs, with the leader's device port, peer port or all ports dropped, both
followers accepted a write within 6.4 s.

**Cost and limits.** One more flag in Raft protocol 3, and at most one probe a second for each slow leader. A proxy that accepts
connections and forwards nothing is not detected. A node whose own peer port is cut counts as partitioned, and answers 503.
