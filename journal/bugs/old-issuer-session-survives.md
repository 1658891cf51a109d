# Relayed sessions with a replaced issuer's certificate kept writing

**Found by** a model tester of the operator's commands.

**How it showed.** Unlisted devices that connected through a node with an old map still wrote 30 s after the cluster was healthy again.

**Cause.** The leader restarted its sessions once, a second after its map changed, and trusted every relaying node.

**Fix.** A relaying node names the issuer that authenticated the device, and the leader refuses another one. The leader restarts its sessions at once, and a household's task checks the issuer again when it opens a session.

**Test.** `leader_refuses_a_session_from_a_node_with_another_issuer` got 200 from the previous release's binary.

**Cost and limits.** One more header for each relayed session. A node of the previous release sends none and is still trusted.
