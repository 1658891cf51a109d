# A relaying node buffered downloads without a limit

- **Found by:** a model tester of reconnect storms.
- **Symptom:** Sixty slow devices added 530 MiB to a relaying node, of which nothing was charged.
- **Cause:** The relay charged only the upload direction.
- **Fix:** Every connection charges its own buffers, so no caller can forget it. [The spool](../slow-clients.md) takes what has no room, and a relay passes a spooled frame on without loading it.
- **Siblings:** Both directions, closing connections and restarted sessions.
- **Test:** `relaying_node_keeps_stalled_downloads_within_its_limit`, `relay_passes_a_spooled_frame_between_its_neighbours`.
- **Cost:** The HTTP/2 window of a stalled relayed session, 256 KiB, is still not charged.
