# A node whose map lacked a new archive confirmed a write without waiting for it

- **Found by:** a model review of the code.
- **How it showed:** A node without a replica was paused during the first backup. In two of four runs it confirmed a put of the cloud
  service within 40 ms of resuming, although the archive lacked it. A restore would have lost that put.
- **Cause:** The client's node decided from its own map whether to wait.
- **Fix:** A leader with an archive marks its response with the header `homestate-archive`, and the client's node then waits too. A
  household's creation needs no header, because that node confirms its map first.
- **Test:** `write_waits_for_an_archive_that_the_map_of_its_node_lacks` failed with the previous program.
- **Cost:** One header between nodes. An fd4c218 node passes it on to its client.
