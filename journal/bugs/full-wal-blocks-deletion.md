# A disk that another program had filled blocked the deletion that would free it

- **Found by:** a model reviewer of the disk reserve, from reading. It was then shown on three nodes, each on a full tmpfs.
- **Symptom:** After two small deletes the shard had no leader, and `household delete` got 503.
- **Cause:** The reserve binds only the node itself. A WAL without a free file had at most 128 KiB written ahead, and nothing after a large write.
- **Fix:** An idle WAL keeps a quarter of a segment written ahead, and a spare file if the segment ends within that.
- **Siblings:** Each position in a segment, and a node below its reserve, which keeps no other spare files.
- **Test:** `idle_wal_keeps_room_for_deletions_on_a_disk_that_another_program_fills`, which failed before.
- **Cost:** Up to 5 MiB of disk, written only after a second without a commit.
- **Limit:** A confirmed deletion must be durable, so any such room can be used up, and a restart begins a new file. A few bytes must then be freed by hand.
