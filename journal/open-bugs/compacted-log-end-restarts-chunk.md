# A chunk starts again after compaction has dropped its last record

**Found by** simulator seed 1200033616 with `--links` on 4d2b973e. **Script:** `simulator/compacted-log-end-restarts-chunk.py`.

**How it shows.** Device 3 has 8 KB/s and sessions of 6 s. It receives 121,318 bytes for 81,760, and the limit is 117,321. It gets every
item within its time limit.

| Time | Step |
|---|---|
| 37.900 s | A chunk of 35,904 bytes begins to arrive. It has the writes at 288 to 325, and ends at the head, 327 |
| 41.950 s | The link is cut |
| 42.900 s | `Hello` describes a prefix of 29,041 bytes with `through` 327. The log's last record now ends at 325 |
| 44.225 s | The cloud sends the same writes from the first byte |

**Cause.** `LogSender::build_chunk` limits `through` to the last stored record, also if it is given an `end`. The rebuilt chunk ends at
325, and the prefix's hash covers `through`.

**Attempt.** The seed passes if `build_chunk` keeps `end` when no record follows the last one that it has read. That change is not
included, because it has no directed test and ran with no other seed. It also omits the case of a record that follows `end`.
