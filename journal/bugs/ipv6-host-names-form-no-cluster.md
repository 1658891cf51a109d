# Nodes whose names had only IPv6 addresses formed no cluster

- **Found by:** a model reviewer.
- **Symptom:** `cluster bootstrap` found no node.
- **Cause:** `0.0.0.0` included IPv6 only for a literal address.
- **Fix:** A node listens on both families unless its host resolves to an IPv4 address.
- **Siblings:** A name that does not resolve yet, as a pod's before it is ready.
- **Test:** `node_listens_on_ipv6_unless_its_host_has_an_ipv4_address`.
- **Cost:** One name lookup at the start.
